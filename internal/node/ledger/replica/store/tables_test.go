package store

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

var tableNames = strings.Split("abcdefgh", "")

// crashedWithTables is a disk from which a start will write a table for each of tableNames.
func crashedWithTables(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	s, _ := mustOpen(t, config(fs, "data"))
	defer s.Close()
	for _, name := range tableNames {
		fill(s, name, core.Position{Term: 1, Index: 8})
	}
	return afterPowerCut(fs)
}

func syncsTable(op errorfs.Op) bool {
	isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
	return isSync && strings.HasSuffix(op.Path, ".sst")
}

func TestAStartSyncsItsTablesSideBySide(t *testing.T) {
	var begun atomic.Int32
	together := make(chan struct{})
	release := sync.OnceFunc(func() { close(together) })
	s, _ := mustOpen(t, config(errorfs.Wrap(crashedWithTables(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !syncsTable(op) {
			return nil
		}
		if int(begun.Add(1)) == len(tableNames) {
			release()
		}
		select {
		case <-together:
		case <-time.After(10 * time.Second):
			t.Error("the next table waits for this one's sync")
			release()
		}
		return nil
	})), "data"))
	s.Close()
}

// Tables are slow to sync, and the power fails at each operation of a start in turn.
func TestAPowerCutDuringAStartLosesNoTable(t *testing.T) {
	fs := crashedWithTables(t)
	cuts := make(chan *vfs.MemFS, 10_000)
	s, want := mustOpen(t, config(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if syncsTable(op) {
			time.Sleep(200 * time.Millisecond)
		}
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts <- fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 2), RNG: rand.New(rand.NewPCG(uint64(len(cuts)), 0))})
		}
		return nil
	})), "data"))
	s.Close()
	for i := range len(cuts) {
		s, state, err := Open(config(<-cuts, "data"))
		if err != nil || state != want {
			t.Fatalf("after operation %d the state is %+v (%v)", i, state, err)
		}
		for _, name := range tableNames {
			if !holds(s.DB(), []byte(name+"1"), []byte(name)) {
				t.Fatalf("after operation %d table %s is lost", i, name)
			}
		}
		s.Close()
	}
}
