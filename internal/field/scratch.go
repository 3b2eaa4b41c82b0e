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
	s := scratchPool.Get().(*Scratch)
	if s.used > len(s.arena) {
		// The last user outgrew the arena, so the next probably would too.
		s.arena = make([]Element, s.used)
	}
	s.used = 0
	return s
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
	scratchPool.Put(s)
}
