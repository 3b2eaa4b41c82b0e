package piecestore

import (
	"maps"
	"slices"
	"sync"
)

// lengths remembers how much of each job's file was on the disk, so that a file
// which something else deletes or cuts is noticed, even if it has grown again since.
type lengths struct {
	mu     sync.Mutex
	synced map[uint64]int64
	lost   map[uint64]bool
}

func (l *lengths) raise(job uint64, length int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.synced[job] = max(l.synced[job], length)
}

// forget is for a file that the store itself is about to shorten.
func (l *lengths) forget(job uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.synced, job)
}

// compare notes a loss, if the file is shorter than it was.
func (s *Store) compare(job uint64) {
	l := &s.lengths
	l.mu.Lock()
	known := l.synced[job]
	l.mu.Unlock()
	if known == 0 || s.Size(job) >= known {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lost[job] = true
	delete(l.synced, job)
}

// Lost returns, once, the jobs whose files have lost bytes that this store had seen in them.
func (s *Store) Lost() []uint64 {
	l := &s.lengths
	l.mu.Lock()
	jobs := slices.Collect(maps.Keys(l.synced))
	l.mu.Unlock()
	for _, job := range jobs {
		s.compare(job)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	defer clear(l.lost)
	return slices.Sorted(maps.Keys(l.lost))
}
