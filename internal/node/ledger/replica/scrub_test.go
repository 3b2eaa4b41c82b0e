package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func quickScrub(cfg *Config) { cfg.ScrubRest = 20 * time.Millisecond }

func (c *cluster) awaitScrubs(i int, count uint64) {
	c.t.Helper()
	goal := c.processes[i].Status().Scrubs + count
	c.eventually("scrubbing", func() error { return unless(c.processes[i].Status().Scrubs >= goal, "not yet") })
}

func TestScrubbingFindsDamageAndWaitsUntilTheReplicaCanBeSpared(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, quickScrub)
	c.write(0, 50, 10_000)
	c.stop(2)
	p := c.processes[0]
	flipMiddleByte(t, c.notesTable(0))
	c.eventually("finding the damage", func() error { return unless(p.Status().Damaged, "not yet") })
	time.Sleep(2 * time.Second)
	c.write(0, 1, 100)

	c.start(2)
	<-p.done
	if !errors.Is(p.err, ErrDamaged) {
		t.Fatalf("the replica stopped with %v", p.err)
	}
	c.start(0)
	c.check()
}

// Flushes and compactions come and go under the scrubber's feet.
func TestScrubbingFindsNothingWrongWithABusyReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallLog, func(cfg *Config) { cfg.ScrubRest = time.Nanosecond })
	p := c.processes[0]
	for range 100 {
		c.write(0, 2, 1000)
		locked(p.book, &p.book.db).AsyncFlush()
	}
	c.awaitScrubs(0, 1)
	if p.Status().Damaged {
		t.Error("a sound database was taken for damaged")
	}
}

func TestScrubbingRepairsBlobsThatNobodyReads(t *testing.T) {
	for name, harm := range map[string]func(t testing.TB, segment string){
		"flipped":   flipMiddleByte,
		"truncated": func(_ testing.TB, segment string) { os.Truncate(segment, 100) },
		"deleted":   func(_ testing.TB, segment string) { os.RemoveAll(filepath.Dir(segment)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, quickScrub)
			data := randomBytes(50_000)
			hash := c.put(0, data)
			c.propose(0, verbKeep, hash[:])
			segments, _ := filepath.Glob(c.configs[0].Dir + "/blobs/*")
			harm(t, segments[0])
			c.eventually("a new copy", func() error {
				now, _ := filepath.Glob(c.configs[0].Dir + "/blobs/*")
				return unless(len(now) > 1 || (len(now) == 1 && now[0] != segments[0]), "the segments are %q", now)
			})
			c.eventually("reading it", func() error { return unless(c.processes[0].has(hash, data), "it is not there") })
		})
	}
}

// The blob is on two disks. One loses its database, and the other everything.
func TestBlobsOutliveTheirIndex(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	data := randomBytes(50_000)
	hash := c.put(0, data)
	c.stop(0, 1, 2)
	for i := range 3 {
		if err := os.RemoveAll(c.configs[i].Dir + []string{"/db", "/blobs", "/blobs"}[i]); err != nil {
			t.Fatal(err)
		}
		c.start(i)
	}
	c.check()
	if !c.processes[0].has(hash, data) {
		t.Error("the blob is lost")
	}
}

// A replica that always restarts within one scrub would otherwise never read the last blobs.
func TestScrubsOfBlobsBeginAnywhere(t *testing.T) {
	t.Parallel()
	const count = 8
	c := newCluster(t, 1)
	for i := range count {
		c.put(0, bytes.Repeat([]byte{1}, 10_000*(i+1)))
	}
	firsts := map[int]bool{}
	for range 100 {
		var sizes []int
		c.processes[0].blobs.Scrub(t.Context(), func(size int) { sizes = append(sizes, size) })
		if len(sizes) != count || len(slices.Compact(slices.Sorted(slices.Values(sizes)))) != count {
			t.Fatalf("a scrub read blobs of %v bytes", sizes)
		}
		firsts[sizes[0]] = true
	}
	if len(firsts) == 1 {
		t.Error("every scrub begins with the same blob")
	}
}
