package replica

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// Shown is what the witnesses have shown.
type Shown = core.Witnesses

// Witnesses can keep the gate shut on a log that is shorter than they have seen it.
type Witnesses interface {
	// Shown must not block.
	Shown() Shown
	// Understudy returns another application, which is loaded and applied to, and then thrown away.
	Understudy() (Application, error)
	// Extends reports whether an application's keys extend the longest checkpoint shown, and gives the size of that.
	Extends(db pebble.Reader) (leaves uint64, extends bool, err error)
}

func (l *loop) rehearse(asked core.Rehearsal) event {
	var leaves uint64
	var extends bool
	witnesses := l.r.cfg.Witnesses
	err := func() error {
		unapplied, err := l.r.store.Offer(asked.From.Index+1, asked.Last+1, math.MaxUint64)
		if err != nil {
			return err
		}
		app, err := witnesses.Understudy()
		if err != nil {
			return err
		}
		_, err = rehearse(app, l.r.store, core.Replay(asked.From, unapplied), func(db pebble.Reader) (err error) {
			leaves, extends, err = witnesses.Extends(db)
			return err
		})
		return err
	}()
	return func(n *core.Node) { n.Rehearsed(leaves, extends, err) }
}

// rehearse applies entries to a transaction that is never committed.
func rehearse(app Application, s *store.Store, unapplied []core.Entry, look func(pebble.Reader) error) (results []any, err error) {
	if err := app.Load(s.DB()); err != nil {
		return nil, err
	}
	defer app.Unload()
	tx := &Tx{Batch: s.DB().NewIndexedBatch()}
	defer tx.Close()
	var entries []Entry
	for _, e := range unapplied {
		entries = append(entries, entryOf(e))
	}
	if len(entries) > 0 {
		if results, err = app.Apply(tx, entries); err != nil {
			return nil, err
		}
	}
	return results, look(tx)
}
