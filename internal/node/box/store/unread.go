package store

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An unreadTail is the part of a segment that may have sound records which the index does not name.
// A segment that has one is not deleted.
type unreadTail struct {
	// from is where a record begins.
	from int64
	// mayReturn says that another reading may give more. Any other tail gave no error, but may have been misread.
	mayReturn bool
	// failed has the blocks that gave errors, if they are known, and probes counts the tries at them.
	failed blockRuns
	probes int64
	// waited counts the tidyings at which the store has lacked some ballot, and had this tail.
	waited uint
}

// mostWaited is the most tidyings between two readings of a tail that may have been misread.
const mostWaited = 1 << 10

// wait reports whether such a reading is due. Each waits twice as long as the last, since most damage lasts.
func (t *unreadTail) wait() bool {
	t.waited++
	return bits.OnesCount(t.waited) == 1 || t.waited%mostWaited == 0
}

// setUnread takes nil for a segment that has no such tail.
func (c *change) setUnread(number uint64, tail *unreadTail) {
	if c.s.segments[number].unread = tail; tail == nil {
		c.delete(numbered(tableUnread, number))
	} else {
		c.set(numbered(tableUnread, number), encode(tail.from))
	}
}

// displace keeps a whole ballot that has failed a read, and gives way in the index to a copy with no proof.
func (c *change) displace(at place) {
	tail := &unreadTail{from: int64(at.Offset), mayReturn: true}
	if earlier := c.s.segments[at.Segment].unread; earlier != nil {
		tail.from = min(tail.from, earlier.from)
	}
	c.setUnread(at.Segment, tail)
}

// rereadTails indexes the tails of which some error has passed, or may have.
func (s *Store) rereadTails() (err error) {
	tails, lacks := map[uint64]*unreadTail{}, s.Progress().Missing > 0
	s.mu.Lock()
	for number, segment := range s.segments {
		if tail := segment.unread; tail != nil && !segment.growing && (tail.mayReturn || (lacks && tail.wait())) {
			tails[number] = tail
		}
	}
	s.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(tails)) {
		tail := tails[number]
		if info, statErr := s.cfg.FS.Stat(s.segmentPath(number)); statErr == nil && s.givesMore(number, tail) {
			err = cmp.Or(err, s.recoverTail(number, min(tail.from, info.Size()), info.Size()))
		}
	}
	return err
}

const (
	// probesPerTidy is small, since a disk can take seconds over a bad sector.
	probesPerTidy = 2
	// probeStep is a prime above any count of blocks. So probes come to each in turn, and leap over a long bad run.
	probeStep = 2654435761
)

// givesMore reports whether a segment can be opened, and one of the next few blocks that failed can be read.
func (s *Store) givesMore(number uint64, tail *unreadTail) bool {
	file, err := s.cfg.FS.Open(s.segmentPath(number))
	if err != nil {
		return false
	}
	defer file.Close()
	blocks := tail.failed.all()
	for range min(len(blocks), probesPerTidy) {
		tail.probes++
		block := blocks[tail.probes*probeStep%int64(len(blocks))]
		if read, _ := file.ReadAt(make([]byte, 1), block*blockSize); read == 1 {
			return true
		}
	}
	return len(blocks) == 0
}

// releaseUnread lets the unread tails be deleted, once the store is level and so needs none of them.
// After a loss that is not enough, since it keeps ballots that the log no longer names.
func (s *Store) releaseUnread() error {
	progress, lossMs := s.Progress(), s.cfg.Stamp.LossMs
	if !progress.Level || (lossMs != 0 && progress.TimeMs <= lossMs+s.cfg.RetentionMs) {
		return nil
	}
	return s.update(func(c *change) {
		for number, segment := range s.segments {
			if segment.unread != nil && s.overdue == 0 { // a read may just have failed
				c.setUnread(number, nil)
			}
		}
	})
}

// blockRuns is a set of blocks' numbers, which are added in rising order.
type blockRuns []struct{ first, last int64 }

func (b *blockRuns) add(block int64) {
	if runs := *b; len(runs) > 0 && block <= runs[len(runs)-1].last+1 {
		runs[len(runs)-1].last = block
	} else {
		*b = append(runs, blockRuns{{block, block}}...)
	}
}

func (b blockRuns) all() (blocks []int64) {
	for _, run := range b {
		for block := run.first; block <= run.last; block++ {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// A notingFile lies under a [forgivingFile], and notes the blocks that fail when they are read alone.
type notingFile struct {
	vfs.File
	failed *blockRuns
}

func (f notingFile) ReadAt(p []byte, offset int64) (int, error) {
	read, err := f.File.ReadAt(p, offset)
	if read < len(p) && offset%blockSize+int64(len(p)) <= blockSize {
		f.failed.add(offset / blockSize)
	}
	return read, err
}
