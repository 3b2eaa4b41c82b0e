package field

import "sync"

// Scratch hands out zeroed vectors that live until Release. It spares the
// garbage collector the megabytes that a proof goes through, and wipes them.
// Unused memory goes back to the collector within two of its cycles. A Scratch
// is for one goroutine at a time.
type Scratch struct {
	arena []Element
	used  int         // elements handed out, in the arena or beyond it
	extra [][]Element // vectors for which the arena had no room
}

var scratchPool = sync.Pool{New: func() any { return new(Scratch) }}

// NewScratch returns a Scratch, which the caller must Release.
func NewScratch() *Scratch {
	s := kept.pop()
	if s == nil {
		s = scratchPool.Get().(*Scratch)
	}
	s.fit()
	return s
}

// fit empties s. If its last user outgrew the arena, the next probably would too.
func (s *Scratch) fit() {
	if s.used > len(s.arena) {
		s.arena = make([]Element, s.used)
		clear(s.arena) // fresh pages are not really there until they are written
	}
	s.used = 0
}

// keptDepth is more Scratches than any proof has in use at a time.
const keptDepth = 8

// kept is a stack, so that nested users each get back the arena that they had.
var kept keptScratches

type keptScratches struct {
	mu      sync.Mutex
	holders int
	stack   []*Scratch
}

// KeepScratch keeps one proof's worth of released memory from the collector
// until done is called, and reports whether nobody was keeping it before. It is
// for a process that is idle now and will be in a hurry later: page faults can
// cost a proof more than its arithmetic.
func KeepScratch() (done func(), first bool) {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	kept.holders++
	return func() {
		kept.mu.Lock()
		defer kept.mu.Unlock()
		if kept.holders--; kept.holders == 0 {
			kept.stack = nil
		}
	}, kept.holders == 1
}

func (k *keptScratches) pop() (s *Scratch) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if last := len(k.stack) - 1; last >= 0 {
		s, k.stack[last], k.stack = k.stack[last], nil, k.stack[:last]
	}
	return s
}

func (k *keptScratches) push(s *Scratch) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.holders == 0 || len(k.stack) == keptDepth {
		return false
	}
	s.fit()
	k.stack = append(k.stack, s)
	return true
}

// cacheLine is the number of elements in a cache line. Vectors start on one.
const cacheLine = 8

func roundUp(n int) int { return (n + cacheLine - 1) &^ (cacheLine - 1) }

// Vector returns n zeros.
func (s *Scratch) Vector(n int) []Element {
	start := s.used
	s.used += roundUp(n)
	if s.used <= len(s.arena) {
		return s.arena[start : start+n : start+n]
	}
	v := make([]Element, n)
	s.extra = append(s.extra, v)
	return v
}

// Matrix returns a matrix of zeros.
func (s *Scratch) Matrix(rows, cols int) Matrix {
	// An odd number of lines per row spreads a column over all of the cache's sets.
	stride := roundUp(cols) | cacheLine
	return Matrix{Rows: rows, Cols: cols, stride: stride, data: s.Vector(rows * stride)}
}

// Release wipes all that s handed out. Neither may be used afterward.
func (s *Scratch) Release() {
	clear(s.arena[:min(s.used, len(s.arena))])
	for _, v := range s.extra {
		clear(v)
	}
	s.extra = nil
	if !kept.push(s) {
		scratchPool.Put(s)
	}
}
