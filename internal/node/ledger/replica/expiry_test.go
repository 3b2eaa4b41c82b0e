package replica

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"
	"time"
)

const blobLifetime = time.Hour

// listedDate returns the date with which a replica lists a blob to its peer: zero if it has none yet.
func (c *cluster) listedDate(i int, hash Hash) (ms int64) {
	c.t.Helper()
	c.eventually("listing the blob", func() error {
		body, err := c.processes[(i+1)%len(c.processes)].network.Do(c.t.Context(), i, "GET", "dated-blobs", nil)
		if err != nil {
			return err
		}
		defer body.Close()
		list, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		_, date, found := bytes.Cut(list, hash[:])
		if found {
			ms = int64(binary.BigEndian.Uint64(date))
		}
		return unless(found, "replica %d does not list it", i)
	})
	return ms
}

// restartSweeping restarts replicas in turn, with a new time between their sweeps.
func (c *cluster) restartSweeping(every time.Duration, members ...int) {
	for _, i := range members {
		c.stop(i)
		c.configs[i].BlobGrace = every
		c.start(i)
		c.check()
	}
}

// clusterWithDatedBlobs returns three replicas that have all dated the blobs, and will not sweep again.
func clusterWithDatedBlobs(t *testing.T, blobs ...[]byte) (c *cluster, hashes []Hash) {
	c = newCluster(t, 3, func(cfg *Config) { cfg.BlobLifetime = blobLifetime })
	for _, data := range blobs {
		hashes = append(hashes, c.put(0, data))
	}
	c.restartSweeping(50*time.Millisecond, 0, 1, 2)
	for i := range 3 {
		for _, hash := range hashes {
			c.eventually("a sweep", func() error { return unless(c.listedDate(i, hash) != 0, "the blob has no date") })
		}
	}
	c.restartSweeping(time.Hour, 0, 1, 2)
	return c, hashes
}

// passTime sets every clock ahead, until each replica has applied an entry of the new time.
func (c *cluster) passTime(d time.Duration) {
	for i := range c.skews {
		c.skews[i].Add(int64(d))
	}
	then := c.configs[0].WallClock()
	for _, p := range c.processes {
		c.eventually("moving ledger time", func() error { return unless(p.loop.view().AppliedAt.After(then), "it is behind") })
	}
}

func (c *cluster) awaitSweep(i int, hash Hash, data []byte) {
	c.t.Helper()
	c.restartSweeping(50*time.Millisecond, i)
	c.eventually("dropping the blob", func() error { return unless(!c.processes[i].has(hash, data), "it is still there") })
}

func TestAGateCopiesNoExpiredBlobUnlessItIsKept(t *testing.T) {
	t.Parallel()
	unwanted, kept := randomBytes(1000), randomBytes(1000)
	c, hashes := clusterWithDatedBlobs(t, unwanted, kept)
	c.propose(0, verbKeep, hashes[1][:])
	c.passTime(2 * blobLifetime)
	c.awaitSweep(2, hashes[0], unwanted)

	c.restartSweeping(time.Hour, 2)
	if c.processes[2].has(hashes[0], unwanted) {
		t.Error("it copied back a blob that it had swept")
	}
	if !c.processes[0].has(hashes[0], unwanted) {
		t.Error("its peer had no copy to give")
	}
	c.stop(2)
	c.wipe(2)
	c.start(2)
	c.check()
	if c.listedDate(2, hashes[1]) == 0 {
		t.Error("the kept blob was left to repair")
	}
}

func TestACopyLastsAsLongAsThePeersLongest(t *testing.T) {
	t.Parallel()
	again := randomBytes(1000)
	c, hashes := clusterWithDatedBlobs(t, randomBytes(1000), again)
	// One blob is put a second time, which replica 1 learns only from the lists.
	c.stop(1)
	c.put(0, again)
	c.start(1)
	c.check()
	c.stop(2)
	c.wipe(2)
	c.start(2)
	c.check()

	if got, want := c.listedDate(2, hashes[0]), max(c.listedDate(0, hashes[0]), c.listedDate(1, hashes[0])); got != want {
		t.Errorf("the copy is dated %d, want %d", got, want)
	}
	for i := range 3 {
		if got := c.listedDate(i, hashes[1]); got != 0 {
			t.Errorf("replica %d would drop the blob that was put again at %d", i, got)
		}
	}
}

func TestABlobKeepsItsDateWhenItsSegmentIsFreed(t *testing.T) {
	t.Parallel()
	large, small := randomBytes(100_000), randomBytes(1000)
	c, hashes := clusterWithDatedBlobs(t, large, small)
	c.propose(0, verbKeep, hashes[1][:])
	c.passTime(2 * blobLifetime)
	want := c.listedDate(2, hashes[1])
	c.awaitSweep(2, hashes[0], large)
	c.eventually("freeing the segment", func() error {
		return unless(c.processes[2].blobs.Bytes() < uint64(len(large)), "it is still there")
	})
	if got := c.listedDate(2, hashes[1]); got != want {
		t.Errorf("the blob is dated %d, want %d", got, want)
	}
}
