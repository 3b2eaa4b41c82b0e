package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

func replaceable(fs vfs.FS, dir string) Config {
	cfg := config(fs, dir)
	cfg.Replaceable = true
	return cfg
}

func afterPowerCut(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func TestALostDatabaseOwesAllThatItHadWrittenAtAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, _ := mustOpen(t, config(fs, "data"))
	defer s.Close()
	for term := uint64(1); term < 4; term++ {
		want := core.State{Vote: core.Vote{Term: term, For: 1}, Owed: core.Position{Term: term, Index: term}}
		s.Write([]core.Write{{Vote: &want.Vote, Entries: entries(term, term, term)}})
		cut := afterPowerCut(fs)
		if err := cut.RemoveAll("data/db"); err != nil {
			t.Fatal(err)
		}
		after, state := mustOpen(t, replaceable(cut, "data"))
		after.Close()
		if state != want {
			t.Errorf("got %+v, want %+v", state, want)
		}
	}
}

// A blank replica installs a snapshot and goes on working. Then one bit of its manifest flips, each byte in turn.
// The database must open with the snapshot's keys, or be known for damaged.
func TestAFlippedManifestLosesTheFirstSnapshotUnnoticed(t *testing.T) {
	source, _ := mustOpen(t, config(vfs.NewMem(), "source"))
	defer source.Close()
	fill(source, "new", core.Position{Term: 4, Index: 50})

	dir := t.TempDir()
	s, _ := mustOpen(t, config(vfs.Default, dir))
	incoming, err := prepare(s, snapshotOf(t, source))
	if err != nil {
		t.Fatal(err)
	}
	incoming.Install()
	s.Write([]core.Write{{Vote: &core.Vote{Term: 9, For: 1}, Entries: entries(4, 51, 60)}})
	batch := s.DB().NewIndexedBatch()
	s.Commit(batch, core.Progress{Position: core.Position{Term: 4, Index: 55}, Time: 8})
	batch.Close()
	s.Write([]core.Write{{Entries: entries(4, 61, 62)}})
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}

	manifests, _ := filepath.Glob(filepath.Join(dir, dbName, "MANIFEST-*"))
	name := filepath.Base(manifests[len(manifests)-1])
	sound, err := os.ReadFile(filepath.Join(dir, dbName, name))
	if err != nil {
		t.Fatal(err)
	}
	var unnoticed []int
	for at := range sound {
		spoilt, data := t.TempDir(), bytes.Clone(sound)
		data[at] ^= 1
		if err := os.CopyFS(spoilt, os.DirFS(dir)); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(spoilt, dbName, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
		s, state, err := Open(config(vfs.Default, spoilt))
		if err != nil {
			continue
		}
		if state.Applied.Index >= 50 && !holds(s.DB(), fmt.Append(nil, "new", 1), []byte("new")) {
			unnoticed = append(unnoticed, at)
		}
		s.Close()
	}
	if len(unnoticed) > 0 {
		t.Errorf("for %d of the manifest's %d bytes (%d to %d), one flipped bit gives a database that opens as sound, with entry 55 applied and none of the snapshot's keys",
			len(unnoticed), len(sound), unnoticed[0], unnoticed[len(unnoticed)-1])
	}
}

// A write-ahead log that holds nothing but the application's commits is flushed, and the
// manifest is then cut short at each length in turn.
func TestAFlushOfCommitsAloneIsNotLostUnnoticed(t *testing.T) {
	dir := t.TempDir()
	s, _ := mustOpen(t, config(vfs.Default, dir))
	s.Write([]core.Write{{Vote: &core.Vote{Term: 1}, Entries: entries(1, 1, 10)}})
	for index := uint64(1); index <= 2; index++ {
		if err := s.DB().Flush(); err != nil {
			t.Fatal(err)
		}
		batch := s.DB().NewIndexedBatch()
		batch.Set(fmt.Append(nil, "key", index), nil, nil)
		s.Commit(batch, core.Progress{Position: core.Position{Term: 1, Index: index}})
		batch.Close()
	}
	s.Write([]core.Write{{Entries: entries(1, 11, 11)}})
	s.Close()

	manifests, _ := filepath.Glob(filepath.Join(dir, dbName, "MANIFEST-*"))
	manifest := manifests[len(manifests)-1]
	sound, err := os.ReadFile(manifest)
	if err != nil {
		t.Fatal(err)
	}
	for length := 0; length < len(sound); length += 5 {
		spoilt := t.TempDir()
		if err := os.CopyFS(spoilt, os.DirFS(dir)); err != nil {
			t.Fatal(err)
		}
		if err := os.Truncate(filepath.Join(spoilt, dbName, filepath.Base(manifest)), int64(length)); err != nil {
			t.Fatal(err)
		}
		s, state, err := Open(config(vfs.Default, spoilt))
		if err != nil {
			continue
		}
		if state.Applied.Index > 0 && !holds(s.DB(), []byte("key1"), nil) {
			t.Errorf("with %d bytes of %d it opens as sound, with entry %d applied and not entry 1", length, len(sound), state.Applied.Index)
		}
		s.Close()
	}
}

// Reads fail from each one of a start's in turn: once, or throughout two starts. The next
// start must have the database as it was.
func TestFailedReadsNeverCostADatabase(t *testing.T) {
	sound := vfs.NewCrashableMem()
	s, _ := mustOpen(t, config(sound, "data"))
	fill(s, "flushed", core.Position{Term: 1, Index: 4})
	if err := s.DB().Flush(); err != nil {
		t.Fatal(err)
	}
	s.Write([]core.Write{{Entries: entries(1, 7, 9)}})
	want := snapshotOf(t, s)
	s.Close()

	for _, failures := range []int64{1, 2, 1000} {
		for first, reached := int64(1), true; reached; first++ {
			fs := afterPowerCut(sound)
			var reads atomic.Int64
			failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileRead && op.Kind != errorfs.OpFileReadAt {
					return nil
				}
				if n := reads.Add(1); first <= n && n < first+failures {
					return syscall.EIO
				}
				return nil
			}))
			for range 2 {
				cfg := replaceable(unlocked{failing}, "data")
				cfg.Disk.Do(func() error {
					s, _, err := Open(cfg)
					if err != nil {
						return err
					}
					return s.Close()
				})
			}
			reached = reads.Load() >= first
			s, state := mustOpen(t, replaceable(afterPowerCut(fs), "data"))
			if state.Last.Index != 9 || !bytes.Equal(snapshotOf(t, s), want) {
				t.Errorf("after %d failed reads from number %d, it opens as %+v", failures, first, state)
			}
			s.Close()
		}
	}
}

// cutShortFS refuses to make a new database's first file. Its locks hold nothing,
// like those of a process that has ended.
type cutShortFS struct {
	vfs.FS
	refuse bool
}

func (cutShortFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (f cutShortFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.refuse && strings.HasSuffix(name, "MANIFEST-000001") {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func TestAResetThatIsCutShortAndRepeatedKeepsTheOldDatabase(t *testing.T) {
	dir := t.TempDir()
	s, _ := mustOpen(t, config(vfs.Default, dir))
	fill(s, "state", core.Position{Term: 1, Index: 8})
	s.Close()

	reset := func(refuse bool) error {
		cfg := config(cutShortFS{vfs.Default, refuse}, dir)
		cfg.Replaceable = true
		return cfg.Disk.Do(func() error { return Reset(cfg, 1<<20, core.Position{Term: 1, Index: 3}) })
	}
	if err := reset(true); err == nil {
		t.Fatal("the first try was to be cut short")
	}
	if err := reset(false); err != nil {
		t.Fatal(err)
	}

	for _, name := range []string{beforeResetName, asideName} {
		db, err := pebble.Open(s.path(name), &pebble.Options{ReadOnly: true, Logger: rehearsalLogger{}})
		if err != nil {
			t.Logf("%s: %v", name, err)
			continue
		}
		defer db.Close()
		_, closer, err := db.Get([]byte("state7"))
		if err == nil {
			closer.Close()
			return
		}
		t.Logf("%s: %v", name, err)
	}
	t.Fatal("the replica's own database is gone")
}

func TestAResetThatIsRepeatedAfterAStartKeepsTheOldDatabase(t *testing.T) {
	fs, vote, owed := vfs.NewMem(), core.Vote{Term: 1 << 20}, core.Position{Term: 1, Index: 3}
	for _, value := range []string{"old", "new"} {
		s, _ := mustOpen(t, config(fs, "data"))
		fill(s, value, core.Position{Term: 1, Index: 8})
		if value == "new" {
			s.Write([]core.Write{{Vote: &vote}})
		}
		s.Close()
		if err := Reset(replaceable(fs, "data"), vote.Term, owed); (err != nil) != (value == "new") {
			t.Fatal(err)
		}
	}
	s, _ := mustOpen(t, replaceable(fs, "data"))
	defer s.Close()
	for name, value := range map[string]string{beforeResetName: "old", dbName: "new"} {
		db, err := s.openReadOnly(name)
		if err != nil {
			t.Fatal(err)
		}
		if !holds(db, []byte(value+"1"), []byte(value)) {
			t.Errorf("%s is not the %s database", name, value)
		}
		db.Close()
	}
}

// The power fails at each operation of a reset in turn, and the reset is then done again.
func TestAResetKeepsTheOldDatabaseThroughAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, _ := mustOpen(t, config(fs, "data"))
	fill(s, "state", core.Position{Term: 1, Index: 8})
	s.Close()

	want := core.State{Vote: core.Vote{Term: 1 << 20}, Owed: core.Position{Term: 1, Index: 3}}
	cuts := make(chan *vfs.MemFS, 10_000)
	watched := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts <- fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(cuts) % 2), RNG: rand.New(rand.NewPCG(0, 0))})
		}
		return nil
	}))
	if err := Reset(replaceable(watched, "data"), want.Vote.Term, want.Owed); err != nil {
		t.Fatal(err)
	}
	for i := range len(cuts) {
		cut := <-cuts
		if err := Reset(replaceable(cut, "data"), want.Vote.Term, want.Owed); err != nil {
			t.Fatalf("after operation %d: %v", i, err)
		}
		s, state := mustOpen(t, replaceable(cut, "data"))
		old, err := s.openReadOnly(beforeResetName)
		if err != nil || state != want || !holds(old, []byte("state1"), []byte("state")) {
			t.Fatalf("after operation %d the state is %+v, and the old database is gone (%v)", i, state, err)
		}
		old.Close()
		s.Close()
	}
}

// Its log and vote can be read, so each start tries it again.
func TestADatabaseThatStillDoesNotOpenStaysAside(t *testing.T) {
	dir := t.TempDir()
	s, _ := mustOpen(t, config(vfs.Default, dir))
	fill(s, "state", core.Position{Term: 1, Index: 8})
	if err := errors.Join(s.DB().Flush(), s.Close()); err != nil {
		t.Fatal(err)
	}
	tables, _ := filepath.Glob(filepath.Join(dir, dbName, "*.sst"))
	last := filepath.Base(tables[len(tables)-1])
	if err := os.Truncate(filepath.Join(dir, dbName, last), 10); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		s, state := mustOpen(t, replaceable(vfs.Default, dir))
		s.Close()
		_, err := os.Stat(filepath.Join(dir, asideName, last))
		if err != nil || state.Last.Index != 0 || state.Owed.Index != 10 {
			t.Fatalf("it opens as %+v, and of the old one: %v", state, err)
		}
	}
}

// Reads fail in two runs in a row, which condemns the database and then gives it up.
func TestADatabaseThatWasGivenUpUnaskedIsTriedAgain(t *testing.T) {
	fs := vfs.NewMem()
	s, _ := mustOpen(t, config(fs, "data"))
	fill(s, "state", core.Position{Term: 1, Index: 8})
	s.Close()
	for run, wantLast := range []uint64{10, 10, 0, 10} {
		s, state := mustOpen(t, replaceable(fs, "data"))
		if state.Last.Index != wantLast {
			t.Errorf("run %d opens as %+v", run, state)
		}
		if run < 2 {
			s.Blame(syscall.EIO)
		}
		s.Close()
	}
}

// The power fails at each write of a start that cannot read the database, and of the start that takes it back.
func TestADatabaseThatCouldNotBeReadOutlastsAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, _ := mustOpen(t, config(fs, "data"))
	fill(s, "state", core.Position{Term: 1, Index: 8})
	want := snapshotOf(t, s)
	s.Close()

	cuts := make(chan *vfs.MemFS, 10_000)
	for _, failing := range []bool{true, false} {
		var manifest atomic.Int64 // reads of it
		s, _ := mustOpen(t, replaceable(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cuts <- fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(cuts) % 2), RNG: rand.New(rand.NewPCG(0, 0))})
			}
			if failing && op.Kind == errorfs.OpFileRead && strings.Contains(op.Path, "MANIFEST") && manifest.Add(1) <= 2 {
				return syscall.EIO
			}
			return nil
		})), "data"))
		if s.MayGoBack() != failing {
			t.Fatal("the test missed its case")
		}
		s.Close()
	}
	for i := range len(cuts) {
		cut := <-cuts
		s, state := mustOpen(t, replaceable(cut, "data"))
		if s.MayGoBack() {
			s.Close()
			s, state = mustOpen(t, replaceable(cut, "data"))
		}
		if state.Last.Index != 10 || !bytes.Equal(snapshotOf(t, s), want) {
			t.Errorf("after operation %d it opens as %+v", i, state)
		}
		s.Close()
	}
}
