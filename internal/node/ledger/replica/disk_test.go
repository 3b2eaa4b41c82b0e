package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// scribble overwrites the files that match a pattern with noise.
func scribble(t *testing.T, pattern string) {
	t.Helper()
	names, _ := filepath.Glob(pattern)
	if len(names) == 0 {
		t.Fatalf("nothing matches %s", pattern)
	}
	for _, name := range names {
		data, err := os.ReadFile(name)
		if err == nil {
			err = os.WriteFile(name, randomBytes(len(data)), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestDiskFailureStopsTheReplica(t *testing.T) {
	syncs := func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData }
	writes := func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt }
	for name, test := range map[string]struct {
		hits   func(errorfs.Op) bool
		folder string
		err    error
	}{
		"write log":                {writes, "/db/", syscall.EIO},
		"write blobs":              {writes, "/blobs/", syscall.EIO},
		"fsync finds the log full": {syncs, "/db/", syscall.ENOSPC},
		"fsync finds blobs full":   {syncs, "/blobs/", syscall.ENOSPC},
		"fsync log":                {syncs, "/db/", syscall.EIO},
		"fsync blobs":              {syncs, "/blobs/", syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var broken atomic.Bool
			c := newCluster(t, 1, func(cfg *Config) {
				cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if broken.Load() && test.hits(op) && strings.Contains(op.Path, test.folder) {
						return test.err
					}
					return nil
				}))
			})
			p := c.processes[0]
			broken.Store(true)
			confirmed := make(chan error, 1)
			go func() {
				_, err := p.PutBlob(t.Context(), []byte("blob"))
				confirmed <- err
			}()
			<-p.done
			if !errors.Is(p.err, ErrDisk) || !errors.Is(p.err, test.err) {
				t.Errorf("the replica stopped with %v", p.err)
			}
			if _, err := p.Propose(t.Context(), []byte{verbCount}); !errors.Is(err, ErrNotReady) {
				t.Errorf("after stopping, Propose returned %v", err)
			}
			select {
			case err := <-confirmed:
				if err == nil {
					t.Error("a blob was confirmed on a broken disk")
				}
			case <-time.After(100 * time.Millisecond): // parked with the disk
			}
		})
	}
}

func TestAWriteWaitsForRoomAndIsConfirmedOnlyThen(t *testing.T) {
	for _, folder := range []string{"/db/", "/blobs/"} {
		t.Run(folder[1:], func(t *testing.T) {
			t.Parallel()
			var full atomic.Bool
			refused := make(chan struct{})
			c := newCluster(t, 1, func(cfg *Config) {
				cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if !full.Load() || (op.Kind != errorfs.OpFileWrite && op.Kind != errorfs.OpFileWriteAt) || !strings.Contains(op.Path, folder) {
						return nil
					}
					select {
					case refused <- struct{}{}:
					default:
					}
					return syscall.ENOSPC
				}))
			})
			p := c.processes[0]
			full.Store(true)
			confirmed := make(chan error, 1)
			go func() {
				_, err := p.PutBlob(t.Context(), []byte("blob"))
				confirmed <- err
			}()
			for range 2 {
				select {
				case <-refused:
				case err := <-confirmed:
					t.Fatalf("on a full disk the blob was answered: %v", err)
				case <-p.done:
					t.Fatalf("the replica stopped with %v", p.err)
				}
			}
			full.Store(false)
			if err := <-confirmed; err != nil {
				t.Error(err)
			}
		})
	}
}

// Every replica loses all that it has not synced, in the middle of writing.
func TestPowerLoss(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		c := newCluster(t, size, smallLog, func(cfg *Config) { cfg.FS = vfs.NewCrashableMem() })
		blobs := map[Hash][]byte{}
		for round := range 4 {
			c.write(round%size, 20, 5000)
			data := randomBytes(50_000)
			blobs[c.put(round%size, data)] = data
			for i := range size {
				c.configs[i].FS = c.configs[i].FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			}
			for i := range size {
				c.stop(i)
			}
			for i := range size {
				c.start(i)
			}
			c.check()
			for hash, want := range blobs {
				if !slices.ContainsFunc(c.processes, func(p *process) bool { return p.has(hash, want) }) {
					t.Fatal("a confirmed blob is lost")
				}
				c.eventually("reading a confirmed blob", func() error { // perhaps from a peer that is out of reach for now
					got, err := c.processes[0].GetBlob(t.Context(), hash)
					if err == nil && !bytes.Equal(got, want) {
						t.Fatal("GetBlob returned other bytes")
					}
					return err
				})
			}
		}
	}
}

func TestAFloorThatHangsMakesAnOutage(t *testing.T) {
	t.Parallel()
	p := newCluster(t, 1).processes[0]
	p.SyncFloor(func() error {
		return persist(func() error {
			committed := p.Status().Committed
			time.Sleep(1500 * time.Millisecond)
			return unless(p.Status().Committed == committed, "time runs on")
		})
	})
	if err := persist(func() error { return unless(locked(p.book, &p.book.outage) > 0, "no outage was logged") }); err != nil {
		t.Error(err)
	}
}

// hangingUnder blocks all work on the files of a folder, from when that is named until the test ends.
func hangingUnder(t *testing.T, folder *atomic.Pointer[string]) func(*Config) {
	return func(cfg *Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if dir := folder.Load(); dir != nil && strings.HasPrefix(op.Path, *dir) {
				<-t.Context().Done()
			}
			return nil
		}))
	}
}

// The log's writes go on, so raft alone would notice nothing.
func TestALeaderWhoseBlobsHangSaysSoAndHandsOver(t *testing.T) {
	t.Parallel()
	var hung atomic.Pointer[string]
	c := newCluster(t, 3, hangingUnder(t, &hung))
	leader := c.leader()
	other := (leader + 1) % 3
	c.put(leader, randomBytes(1000))
	hung.Store(new(c.configs[leader].Dir + "/blobs/"))
	c.put(other, randomBytes(1000))
	go c.processes[leader].PutBlob(t.Context(), randomBytes(1000))
	c.eventually("waiting for it to step down", func() error {
		status := c.processes[leader].Status()
		return unless(strings.Contains(status.Stuck, "blobs") && status.Leader != leader, "it says %+v", status)
	})
	c.write(other, 1, 100)
}

// A replica that starts copies the blobs of every peer that answers it, and this one would never list them.
func TestAReplicaRestartsWhileAnothersBlobsHang(t *testing.T) {
	t.Parallel()
	var hung atomic.Pointer[string]
	c := newCluster(t, 5, hangingUnder(t, &hung))
	c.put(0, randomBytes(1000))
	hung.Store(new(c.configs[0].Dir + "/blobs/"))
	go c.processes[0].PutBlob(t.Context(), randomBytes(1000))
	c.eventually("waiting for it to say so", func() error { return unless(c.processes[0].Status().Stuck != "", "it does not") })
	c.stop(1)
	c.start(1)
	if !c.serves(1, time.Minute) {
		t.Errorf("with three sound peers of four, it is %s", c.processes[1].Status().Waiting)
	}
}
