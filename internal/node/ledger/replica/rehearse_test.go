package replica

import (
	"encoding/binary"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// An onlooker has seen a notebook with so many commands, for which no floor vouches.
type onlooker struct {
	seen uint64
	// mostBytes is the most that an understudy was given at once.
	mostBytes atomic.Int64
}

func (o *onlooker) Shown() Shown { return Shown{Leaves: o.seen} }

func (o *onlooker) Understudy() (Application, error) { return understudy{new(notebook), o}, nil }

func (o *onlooker) Extends(db pebble.Reader) (uint64, bool, error) {
	count, closer, err := db.Get(countKey)
	if err != nil {
		return 0, false, err
	}
	defer closer.Close()
	return o.seen, binary.BigEndian.Uint64(count) == o.seen, nil
}

type understudy struct {
	*notebook
	onlooker *onlooker
}

func (u understudy) Apply(tx *Tx, entries []Entry) ([]any, error) {
	results, err := u.notebook.Apply(tx, entries)
	u.onlooker.mostBytes.Store(max(u.onlooker.mostBytes.Load(), int64(tx.Len())))
	return results, err
}

// The second stays closed, so that the third is open alone, and the blank one must heed its witness.
func TestABlankReplicaRehearsesALongLogInSmallBatches(t *testing.T) {
	const notes, size = 96, 64 << 10
	c := newCluster(t, 3)
	c.write(0, notes, size)
	c.check()
	book := c.processes[0].book
	witness := &onlooker{seen: locked(book, &book.count)}
	c.stop(0, 1, 2)
	c.wipe(0)
	c.configs[0].Witnesses = witness
	c.configs[1].Witnesses = objector{}
	for i := range 3 {
		c.start(i)
	}
	c.eventually("the blank replica opens", func() error { return unless(c.processes[0].Status().Open, "it has %+v", c.processes[0].Status()) })
	if most := witness.mostBytes.Load(); most == 0 || most > notes*size/3 {
		t.Errorf("the largest batch had %d of the log's %d bytes", most, notes*size)
	}
	if left, _ := filepath.Glob(filepath.Join(c.configs[0].Dir, "*scratch*")); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
	c.check()
}

// An objector keeps its replica closed until half of the others are open.
type objector struct{ Witnesses }

func (objector) Shown() Shown { return Shown{Objection: "it objects"} }
