package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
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

// compactingAtStart is a disk from which a start will write those tables, and then compact them with those of earlier flushes.
func compactingAtStart(t *testing.T) *vfs.MemFS {
	fs := crashedWithTables(t)
	s, _ := mustOpen(t, config(fs, "data"))
	defer s.Close()
	for flushes := 1; flushes < flushesPerMerge; flushes++ {
		if flushes > 1 {
			s.Check(s.db.Flush())
		}
		for _, name := range tableNames {
			fill(s, name, core.Position{Term: 1, Index: 8})
		}
	}
	return afterPowerCut(fs)
}

// A sorter notes which files a compaction has made.
type sorter struct {
	vfs.FS
	ofCompaction *sync.Map
}

func (s sorter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		s.ofCompaction.Store(name, true)
	}
	return s.FS.Create(name, category)
}

// Pebble's Open waits for a compaction that its own flush has set off.
func TestAStartSyncsTheTablesOfItsCompactionSideBySide(t *testing.T) {
	var ofCompaction sync.Map
	var begun atomic.Int32
	together := make(chan struct{})
	release := sync.OnceFunc(func() { close(together) })
	s, _ := mustOpen(t, config(sorter{errorfs.Wrap(compactingAtStart(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, is := ofCompaction.Load(op.Path); !is || !syncsTable(op) {
			return nil
		}
		if begun.Add(1) == 2 {
			release()
		}
		select {
		case <-together:
		case <-time.After(10 * time.Second):
			t.Error("the next table waits for this one's sync")
			release()
		}
		return nil
	})), &ofCompaction}, "data"))
	defer s.Close()
	if begun.Load() < 2 {
		t.Errorf("the start compacted into %d tables", begun.Load())
	}
}

func TestAPowerCutDuringAStartLosesNoTable(t *testing.T) {
	cutPowerDuringAStart(t, crashedWithTables(t))
}

func TestAPowerCutDuringAStartsCompactionLosesNoTable(t *testing.T) {
	cutPowerDuringAStart(t, compactingAtStart(t))
}

// Tables are slow to sync, and the power fails at each operation of a start in turn.
func cutPowerDuringAStart(t *testing.T, fs *vfs.MemFS) {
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

// Where it cannot link a snapshot's tables, Pebble copies them.
func TestASnapshotIsDurableOnADiskWithNoLinks(t *testing.T) {
	source, _ := mustOpen(t, config(vfs.NewMem(), "source"))
	defer source.Close()
	fill(source, "new", core.Position{Term: 4, Index: 50})
	snapshot := snapshotOf(t, source)

	fs := vfs.NewCrashableMem()
	s, _ := mustOpen(t, config(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return syscall.ENOTSUP
		}
		if syncsTable(op) && strings.Contains(op.Path, dbName) {
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	})), "data"))
	defer s.Close()
	fill(s, "old", core.Position{Term: 2, Index: 8})
	incoming, err := prepare(s, snapshot)
	if err != nil {
		t.Fatal(err)
	}
	incoming.Install()

	after, _ := mustOpen(t, config(afterPowerCut(fs), "data"))
	defer after.Close()
	if !bytes.Equal(snapshotOf(t, after), snapshot) {
		t.Error("the snapshot is lost")
	}
}

// unlockedFS lets a store be opened beside one that was killed.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// killAt starts a store and writes a vote, but fails that operation and all after it. It reports whether it came so far.
func killAt(fs vfs.FS, operation int32) (killed bool) {
	var done atomic.Int32
	dead := make(chan struct{})
	die := sync.OnceFunc(func() { close(dead) })
	dying := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && done.Add(1) > operation {
			die()
			select {}
		}
		return nil
	}))
	finished := make(chan struct{})
	go func() {
		if s, _, err := Open(config(dying, "data")); err == nil {
			s.Write([]core.Write{{Vote: &core.Vote{Term: 10, For: 2}}})
			s.Close()
		}
		close(finished)
	}()
	select {
	case <-dead:
		return true
	case <-finished:
		return false
	}
}

// The gate does not write a vote that a start has read, and a kill may have left that one unsynced.
func TestWhatAStartReadsAfterAKillOutlastsAPowerCut(t *testing.T) {
	crashed := crashedWithTables(t)
	for operation, killed := int32(0), true; killed; operation++ {
		fs := afterPowerCut(crashed)
		killed = killAt(unlockedFS{fs}, operation)
		s, want := mustOpen(t, config(unlockedFS{fs}, "data"))
		after, state := mustOpen(t, config(afterPowerCut(fs), "data"))
		if state != want {
			t.Errorf("after a kill at operation %d a start read %+v, and a power cut left %+v", operation, want, state)
		}
		s.Close()
		after.Close()
	}
}
