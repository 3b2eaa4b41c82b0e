package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"
)

func (p *process) put(ctx context.Context, data []byte) (hash Hash, err error) {
	err = persist(func() (err error) {
		hash, err = p.PutBlob(ctx, data)
		return err
	})
	return hash, err
}

func (c *cluster) put(i int, data []byte) Hash {
	c.t.Helper()
	hash, err := c.processes[i].put(c.t.Context(), data)
	if err != nil {
		c.t.Fatalf("putting a blob: %v", err)
	}
	return hash
}

// has reports whether a blob is on the replica's own disk at this moment. Its
// context has ended, so the replica can ask no peer.
func (p *process) has(hash Hash, want []byte) bool {
	ended, end := context.WithCancel(context.Background())
	end()
	got, err := p.GetBlob(ended, hash)
	return err == nil && bytes.Equal(got, want)
}

// holds asks a replica, as its peer would, for its own copy of a blob.
func (c *cluster) holds(i int, hash Hash, want []byte) error {
	asker := c.processes[(i+1)%len(c.processes)]
	body, err := asker.network.Do(c.t.Context(), i, "GET", fmt.Sprintf("blobs/%x", hash), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	got, err := io.ReadAll(body)
	return errors.Join(err, unless(bytes.Equal(got, want), "wrong bytes"))
}

func TestBlobsOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.stop(2)
	// No entry names this one, so only the gate can save it.
	data := randomBytes(530_000)
	hash := c.put(0, data)
	c.start(2)
	for i := range 3 {
		c.check()
		c.stop(i)
		c.wipe(i)
		c.start(i)
	}
	c.check()
	for i := range 3 {
		c.eventually("reading the blob", func() error { return c.holds(i, hash, data) })
	}
}

// The peers share the copying, so a blank replica is offered many a blob by the
// wrong one first. No entry names these, so repair cannot help.
func TestABlankReplicaCopiesPastADamagedPeer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.check()
	c.stop(2)
	blobs, hashes := make([][]byte, 200), make([]Hash, 200)
	var puts errgroup.Group
	for i := range blobs {
		blobs[i] = randomBytes(4000)
		puts.Go(func() (err error) {
			hashes[i], err = c.processes[0].put(t.Context(), blobs[i])
			return err
		})
	}
	if err := puts.Wait(); err != nil {
		t.Fatalf("putting a blob: %v", err)
	}
	scribble(t, c.configs[0].Dir+"/blobs/*")
	c.wipe(2)
	c.start(2)
	c.check()
	for i, hash := range hashes {
		if !c.processes[2].has(hash, blobs[i]) {
			t.Fatalf("blob %d was not copied", i)
		}
	}
}

func TestDamagedBlobIsRepaired(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	data := randomBytes(100_000)
	hash := c.put(1, data)
	c.propose(1, verbKeep, hash[:])
	c.check()
	scribble(t, c.configs[1].Dir+"/blobs/*")
	c.eventually("reading through a peer", func() error {
		got, err := c.processes[1].GetBlob(t.Context(), hash)
		if err == nil && !bytes.Equal(got, data) {
			t.Fatal("GetBlob returned damaged bytes")
		}
		return err
	})
	c.eventually("repair", func() error { return c.holds(1, hash, data) })
}

func TestUnwantedBlobsAreCollected(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	kept := randomBytes(10_000)
	keptHash := c.put(0, kept)
	c.propose(0, verbKeep, keptHash[:])
	c.propose(0, verbKeep, keptHash[:])
	c.propose(0, verbRelease, keptHash[:])
	released := c.put(0, randomBytes(500_000))
	c.propose(0, verbKeep, released[:])
	c.propose(0, verbRelease, released[:])
	orphan := c.put(0, randomBytes(500_000))
	c.stop(0)
	c.configs[0].BlobGrace = 100 * time.Millisecond
	c.start(0)

	c.eventually("freeing the space", func() error {
		files, err := os.ReadDir(c.configs[0].Dir + "/blobs")
		var size int64
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				size += info.Size()
			}
		}
		return errors.Join(err, unless(size == int64(len(kept)+4095)/4096*4096, "%d bytes are left", size))
	})
	if got, err := c.processes[0].GetBlob(t.Context(), keptHash); err != nil || !bytes.Equal(got, kept) {
		t.Errorf("the kept blob: %v", err)
	}
	for _, hash := range []Hash{released, orphan} {
		if _, err := c.processes[0].GetBlob(t.Context(), hash); !errors.Is(err, ErrBlobNotFound) {
			t.Errorf("an unwanted blob: %v", err)
		}
	}
}

func TestRestartsDoNotPutOffTheEndOfAnUnwantedBlob(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	data := randomBytes(1000)
	orphan := c.put(0, data)
	c.configs[0].BlobGrace, c.configs[0].BlobLifetime = 50*time.Millisecond, 3*time.Second
	c.eventually("dropping the blob", func() error {
		c.stop(0)
		c.start(0)
		c.leader()
		time.Sleep(time.Second)
		return unless(!c.processes[0].has(orphan, data), "it is still there")
	})
}

func TestSizeLimits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	follower := (c.leader() + 1) % 3
	c.write(follower, 1, MaxCommandSize-1)
	c.put(follower, randomBytes(MaxBlobSize))
	c.put(follower, nil)
	if _, err := c.processes[0].Propose(t.Context(), make([]byte, MaxCommandSize+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("Propose: %v", err)
	}
	if _, err := c.processes[0].PutBlob(t.Context(), make([]byte, MaxBlobSize+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("PutBlob: %v", err)
	}
}

// A burst leaves most of its blobs on a bare majority, and repair makes the rest.
func TestABurstEndsUpOnEveryReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	blobs, hashes := make([][]byte, 40), make([]Hash, 40)
	for i := range blobs {
		blobs[i] = randomBytes(530_000 + i)
	}
	var puts errgroup.Group
	for i, data := range blobs {
		puts.Go(func() (err error) {
			// Repair cannot have made this copy, since nothing keeps the blob yet.
			hashes[i], err = c.processes[0].put(t.Context(), data)
			if err == nil && !c.processes[1].has(hashes[i], data) && !c.processes[2].has(hashes[i], data) {
				t.Errorf("blob %d was confirmed with no copy on a peer", i)
			}
			return err
		})
	}
	if err := puts.Wait(); err != nil {
		t.Fatalf("putting a blob: %v", err)
	}
	for _, hash := range hashes {
		c.propose(0, verbKeep, hash[:])
	}
	for i, hash := range hashes {
		for replica := range 3 {
			c.eventually("the last copy", func() error { return c.holds(replica, hash, blobs[i]) })
		}
	}
}

// One replica after another loses its disk in the middle of a burst, whose blobs
// no entry names, so that repair cannot help.
func TestABurstOutlivesEveryDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var confirmed sync.Map
	for victim := range 3 {
		writer := c.processes[(victim+1)%3]
		blobs := make(chan []byte, 60)
		for range cap(blobs) {
			blobs <- randomBytes(300_000)
		}
		close(blobs)
		var puts errgroup.Group
		var count atomic.Int32
		for range 16 {
			puts.Go(func() error {
				for data := range blobs {
					hash, err := writer.put(t.Context(), data)
					if err != nil {
						return err
					}
					confirmed.Store(hash, data)
					count.Add(1)
				}
				return nil
			})
		}
		c.eventually("half of the burst", func() error { return unless(count.Load() >= 30, "is not confirmed") })
		c.stop(victim)
		c.wipe(victim)
		c.start(victim)
		if err := puts.Wait(); err != nil {
			t.Fatalf("putting a blob: %v", err)
		}
		c.check()
	}
	for hash, data := range confirmed.Range {
		holders := 0
		for _, p := range c.processes {
			if p.has(hash.(Hash), data.([]byte)) {
				holders++
			}
		}
		if holders < 2 {
			t.Errorf("blob %x is down to %d copies", hash, holders)
		}
	}
}

// A keeper waits for MissingBlobs to be zero before the next replica's disk is replaced.
func TestARestartRemembersThatABlobIsDamaged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, func(cfg *Config) { cfg.ScrubRest = time.Hour })
	data := randomBytes(100_000)
	hash := c.put(1, data)
	c.propose(1, verbKeep, hash[:])
	for i := range 3 {
		c.eventually("spreading", func() error { return c.holds(i, hash, data) })
	}
	c.stop(0, 2)
	scribble(t, c.configs[1].Dir+"/blobs/*")
	if c.processes[1].has(hash, data) {
		t.Fatal("the blob is not damaged")
	}
	c.stop(1)
	for i := range 3 {
		c.start(i)
	}
	c.check()
	if !c.processes[1].has(hash, data) {
		t.Error("the gate took the damaged copy for a sound one")
	}
}

func TestABlobWhoseFileDoesNotOpenIsRepaired(t *testing.T) {
	t.Parallel()
	var broken sync.Map
	c := newCluster(t, 3, func(cfg *Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if _, is := broken.Load(op.Path); is && op.Kind == errorfs.OpOpen {
				return syscall.EIO
			}
			return nil
		}))
	})
	data := randomBytes(100_000)
	hash := c.put(1, data)
	c.propose(1, verbKeep, hash[:])
	segments, _ := filepath.Glob(c.configs[1].Dir + "/blobs/*")
	broken.Store(segments[0], true)
	c.eventually("repair", func() error { return c.holds(1, hash, data) })
}
