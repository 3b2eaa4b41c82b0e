package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// serves reports whether a replica passes a barrier within some time. Like the
// command line, it starts again any replica that stops for damage.
func (c *cluster) serves(i int, within time.Duration) bool {
	for deadline := time.Now().Add(within); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		for j, p := range c.processes {
			if p == nil {
				continue
			}
			select {
			case <-p.done:
				if errors.Is(p.err, ErrDamaged) {
					c.startPatiently(j)
				}
			default:
			}
		}
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		err := c.processes[i].Barrier(ctx)
		cancel()
		if err == nil {
			return true
		}
	}
	return false
}

// startPatiently is start for a replica whose Open may fail, and be tried again by its unit.
func (c *cluster) startPatiently(i int) {
	for range 3 {
		err := openAndClose(c.configs[i])
		if err == nil {
			break
		}
		c.t.Logf("replica %d did not start: %v", i+1, err)
	}
	c.start(i)
}

func (c *cluster) lostNotes(i int) (lost int) {
	book := c.processes[i].book
	for number, want := range c.notes {
		got, closer, err := locked(book, &book.db).Get(noteKey(number))
		if err != nil || !bytes.Equal(got, want) {
			lost++
		}
		if err == nil {
			closer.Close()
		}
	}
	return lost
}

// Replica 3 is a few entries behind when the power fails. Replica 1's database does
// not survive that, and replica 2 gets a new disk. The gate must wait for a reset.
func TestAPowerCutMakesALostDatabaseOweTooLittle(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control, a clean stop", "a power cut"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, func(cfg *Config) { cfg.FS, cfg.ScrubRest = vfs.NewCrashableMem(), 2*time.Second })
			c.write(0, 5, 100)
			c.check()
			c.eventually("a scrub", func() error { return unless(c.processes[0].Status().Scrubs > 0, "none yet") })
			c.write(0, 1, 100)
			c.check()
			c.stop(2)
			c.write(0, 20, 100)
			if name == "a power cut" {
				c.configs[0].FS = c.configs[0].FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			}
			c.stop(0, 1)
			if err := c.configs[0].FS.RemoveAll(c.configs[0].Dir + "/db"); err != nil {
				t.Fatal(err)
			}
			c.configs[1].FS = vfs.NewCrashableMem()
			for i := range 3 {
				c.start(i)
			}
			if !c.serves(0, 8*time.Second) {
				t.Logf("it waits: %s", c.processes[0].Status().Waiting)
			} else if lost := c.lostNotes(0); lost > 0 {
				_, err := c.processes[0].Propose(t.Context(), []byte{verbCount})
				t.Errorf("the gate opened with no reset, and %d of %d confirmed notes are gone; a new write gives error %v", lost, len(c.notes), err)
			}
		})
	}
}

// Only replica 1 has the last notes, since 3 was down and 2 has lost its disk. Its
// database is sound, but one read fails, once, as it starts.
func TestOneFailedReadGivesUpTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for name, failures := range map[string]int32{"control": 0, "one failed read": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.stop(2)
			c.write(0, 20, 1000)
			c.stop(0, 1)
			c.wipe(1)
			var left atomic.Int32
			left.Store(failures)
			c.configs[0].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
				if reads && strings.Contains(op.Path, "MANIFEST") && left.Add(-1) >= 0 {
					return syscall.EIO
				}
				return nil
			}))
			for i := range 3 {
				c.startPatiently(i)
			}
			if c.serves(2, time.Minute) {
				c.check()
				return
			}
			t.Errorf("nothing serves: %s", c.processes[2].Status().Waiting)
			c.stop(0)
			cfg := c.configs[0]
			cfg.Application = new(notebook)
			if _, err := Inspect(cfg, func(pebble.Reader) error { return nil }, nil); err != nil {
				t.Errorf("nor can a reset start from replica 1: %v", err)
			}
			db, err := pebble.Open(filepath.Join(cfg.Dir, "db.corrupt"), &pebble.Options{ReadOnly: true})
			if err == nil {
				t.Logf("the database in db.corrupt opens, and its check gives error %v", errors.Join(db.CheckLevels(nil), db.Close()))
			}
		})
	}
}

// unloadable is an application that meets a bad block as it loads a database with notes in it.
type unloadable struct{ *notebook }

func (u unloadable) Load(db *pebble.DB) error {
	if err := u.notebook.Load(db); err != nil || u.count == 0 {
		return err
	}
	return pebble.ErrCorruption
}

// As in TestDamageThatApplyingMeetsLosesNothing, but the bad block is one that Load reads.
// The log, which is all that the others need, is sound.
func TestDamageThatLoadingMeetsGivesUpTheOnlyLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.stop(2)
	c.write(0, 20, 1000)
	c.stop(0, 1)
	c.wipe(1)
	cfg := c.configs[0]
	cfg.Application = unloadable{new(notebook)}
	for range 2 {
		r, err := Open(context.Background(), cfg)
		if err == nil {
			ended, end := context.WithCancel(context.Background())
			end()
			r.Run(ended)
		}
	}
	if _, err := os.Stat(filepath.Join(cfg.Dir, "CORRUPT")); err == nil {
		t.Error("replica 1 gave its database up before it had heard from any other")
	}
	for i := range 3 {
		c.start(i)
	}
	if !c.serves(2, time.Minute) {
		t.Fatalf("nothing serves: %s", c.processes[2].Status().Waiting)
	}
}

// A lone replica reads a confirmed blob. Reads fail for a moment; the bytes on the disk are sound.
func TestOneFailedReadLosesALoneReplicasBlob(t *testing.T) {
	t.Parallel()
	var left atomic.Int32
	c := newCluster(t, 1, func(cfg *Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/blobs/") && left.Add(-1) >= 0 {
				return syscall.EIO
			}
			return nil
		}))
	})
	data := randomBytes(50_000)
	hash := c.put(0, data)
	c.propose(0, verbKeep, hash[:])
	if _, err := c.processes[0].GetBlob(t.Context(), hash); err != nil {
		t.Fatal(err)
	}
	for _, failures := range []int32{1, 10} {
		left.Store(failures)
		c.processes[0].GetBlob(t.Context(), hash)
	}
	left.Store(0)
	c.stop(0)
	c.start(0)
	c.check()
	if got, err := c.processes[0].GetBlob(t.Context(), hash); !bytes.Equal(got, data) {
		t.Errorf("after one failed read, and a restart, the blob gives: %v", err)
	}
}

// For a moment a lone replica's reads of a confirmed blob are wrong, and do not fail.
func TestAMisreadLosesALoneReplicasBlob(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	data := randomBytes(50_000)
	hash := c.put(0, data)
	c.propose(0, verbKeep, hash[:])
	c.stop(0)
	c.start(0)
	c.check()
	segments, _ := filepath.Glob(c.configs[0].Dir + "/blobs/*")
	flipMiddleByte(t, segments[0])
	if _, err := c.processes[0].GetBlob(t.Context(), hash); err == nil {
		t.Fatal("the blob was not misread")
	}
	flipMiddleByte(t, segments[0])
	if got, err := c.processes[0].GetBlob(t.Context(), hash); !bytes.Equal(got, data) {
		t.Errorf("with its reads right again, the blob gives: %v", err)
	}
}

// The replica dies after the database has taken a snapshot in, and before the file has its name.
func TestACrashAfterInstallingDeletesTheSnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLog)
	c.stop(2)
	c.outrun(0, 1)
	sound := c.configs[2]
	var disk sync.RWMutex // which is locked to hold it still
	c.configs[2].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		disk.RLock()
		defer disk.RUnlock()
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, "snapshot.incoming") {
			return syscall.EIO // which stops the process there and then
		}
		return nil
	}))
	c.start(2)
	select {
	case <-c.processes[2].done:
	case <-time.After(time.Minute):
		t.Fatal("it took no snapshot")
	}
	// The stopped process has kept its locks, so the restart is on a copy. Its database
	// would go on compacting, and a deletion that has begun can still spoil one try.
	var dir string
	disk.Lock()
	err := persist(func() error {
		dir = t.TempDir() + "/data"
		return os.CopyFS(dir, os.DirFS(sound.Dir))
	})
	disk.Unlock()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(dir, "snapshot.incoming")); err != nil {
		t.Fatal(err)
	}
	sound.Dir, sound.Application = dir, new(notebook)
	if restart, err := Inspect(sound, func(pebble.Reader) error { return nil }, nil); err != nil || restart.Unsigned != nil {
		t.Errorf("after a crash alone, this folder has no signed snapshot: %v", err)
	}
}

// newStrandedCluster is stopped. Replica 3 has fallen behind the log, and 2 has lost its disk.
func newStrandedCluster(t *testing.T) *cluster {
	c := newCluster(t, 3, smallLog, quickScrub)
	c.stop(2)
	c.outrun(0, 1)
	c.stop(0, 1)
	c.wipe(1)
	return c
}

func TestOneFlippedBitInTheOnlySnapshot(t *testing.T) {
	t.Parallel()
	c := newStrandedCluster(t)
	flipMiddleByte(t, c.configs[0].Dir+"/SNAPSHOT")
	for i := range 3 {
		c.start(i)
	}
	c.check()
	for i := range 3 {
		c.write(i, 1, 100)
	}
}

// The only sound folder cannot be read for a while, and its unit starts the replica several times meanwhile.
// The others need its snapshot as well as its database, since the log does not reach back.
func TestFailedReadsDoNotCostTheOnlySnapshot(t *testing.T) {
	t.Parallel()
	for name, part := range map[string]string{"the database": "MANIFEST", "the snapshot": "SNAPSHOT", "every file": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newStrandedCluster(t)
			cfg := c.configs[0]
			cfg.FS = unlockedFS{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
				if reads && strings.Contains(strings.TrimPrefix(op.Path, cfg.Dir), part) {
					return syscall.EIO
				}
				return nil
			}))}
			for range 2 {
				openAndClose(cfg)
			}
			for i := range 3 {
				c.start(i)
			}
			c.check()
		})
	}
}

// unlockedFS takes no locks, which a start that fails would leave to the end of the process.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func openAndClose(cfg Config) error {
	cfg.Application = new(notebook)
	r, err := Open(context.Background(), cfg)
	if err == nil {
		ended, end := context.WithCancel(context.Background())
		end()
		r.Run(ended)
	}
	return err
}

// The others must not take replica 1's word for the state. Once their keepers do, nothing is lost.
func TestTheOnlySnapshotIsLost(t *testing.T) {
	t.Parallel()
	c := newStrandedCluster(t)
	if err := os.Remove(c.configs[0].Dir + "/SNAPSHOT"); err != nil {
		t.Fatal(err)
	}
	resetAndStart := func(agreed bool) {
		cfg := c.configs[0]
		cfg.Application = new(notebook)
		restart, err := Inspect(cfg, func(pebble.Reader) error { return nil }, nil)
		if err != nil {
			t.Fatalf("a reset cannot start from replica 1: %v", err)
		}
		others := restart
		if !agreed {
			others.Unsigned = nil
		}
		if err := errors.Join(Reset(c.configs[0], restart, true), Reset(c.configs[1], others, false), Reset(c.configs[2], others, false)); err != nil {
			t.Fatal(err)
		}
		for i := range 3 {
			c.start(i)
		}
	}
	resetAndStart(false)
	if c.serves(1, 3*time.Second) || c.processes[1].Status().Applied+c.processes[2].Status().Applied > 0 {
		t.Fatal("a snapshot was installed on one replica's word")
	}
	c.stop(0, 1, 2)
	resetAndStart(true)
	c.check()

	// A replacement's keeper has agreed to nothing, so it needs a signed one.
	for _, p := range c.processes {
		c.eventually("a signed snapshot", func() error { return unless(p.Status().Snapshot > 0, "there is none") })
	}
	c.stop(2)
	c.wipe(2)
	c.start(2)
	c.check()
}

// For a moment a lone replica's folder of blobs is not there, as when it is being mounted again.
func TestAFileThatSeemsGoneLosesNoBlob(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	data := randomBytes(50_000)
	hash := c.put(0, data)
	c.propose(0, verbKeep, hash[:])
	dir := c.configs[0].Dir + "/blobs"
	err := os.Rename(dir, dir+".away")
	if c.processes[0].has(hash, data) || err != nil || os.Rename(dir+".away", dir) != nil {
		t.Fatalf("the folder did not go and come back: %v", err)
	}
	if got, err := c.processes[0].GetBlob(t.Context(), hash); !bytes.Equal(got, data) {
		t.Errorf("with its file back, the blob gives: %v", err)
	}
}
