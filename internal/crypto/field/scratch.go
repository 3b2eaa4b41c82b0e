package field

import (
	"slices"
	"sync"
)

// Scratch hands out zeroed vectors that live until Release. It spares the
// garbage collector the megabytes that a proof goes through, and wipes them.
// A Scratch is for one goroutine at a time.
type Scratch struct {
	pool   *Pool
	blocks []block
}

// A block is memory that vectors are cut from. Its length is what has been handed out.
//
// A Scratch grows by a block at a time and never trades its blocks for a larger
// one: most processes make only a few proofs, and pay for each page that they touch.
type block []Element

// minBlock is the least capacity of a block: 64 KiB.
const minBlock = 8 << 10

// A Pool holds the Scratches of one kind of work, so that each user finds blocks
// of about its sizes. Unused memory goes back to the collector within two of its
// cycles, unless it is kept. The zero value is ready, and safe for concurrent use.
type Pool struct {
	free sync.Pool

	mu      sync.Mutex
	keepers int
	kept    []*Scratch // a stack, so that nested users each get back the blocks that they had
}

// maxKept is more Scratches than a proof takes from one pool at a time.
const maxKept = 4

// Get returns a Scratch, which the caller must Release.
func (p *Pool) Get() *Scratch {
	s := p.pop()
	if s == nil {
		s, _ = p.free.Get().(*Scratch)
	}
	if s == nil {
		s = &Scratch{pool: p}
	}
	return s
}

// Keep keeps released memory from the collector until done is called, and reports
// whether nobody was keeping it before. It is for a process that is idle now and
// will be in a hurry later: page faults can cost a proof more than its arithmetic.
//
// A Scratch never shrinks, and a busy process may never be without a keeper. So
// the pool should serve that hurried work and no other.
func (p *Pool) Keep() (done func(), first bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.keepers++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.keepers--; p.keepers == 0 {
			p.kept = nil
		}
	}, p.keepers == 1
}

func (p *Pool) pop() (s *Scratch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.kept) - 1; last >= 0 {
		s, p.kept[last], p.kept = p.kept[last], nil, p.kept[:last]
	}
	return s
}

func (p *Pool) put(s *Scratch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.keepers == 0 || len(p.kept) == maxKept {
		p.free.Put(s)
		return
	}
	p.kept = append(p.kept, s)
}

// Another returns a second Scratch from the same pool, which the caller must Release.
func (s *Scratch) Another() *Scratch { return s.pool.Get() }

// cacheLine is the number of elements in a cache line. Vectors start on one.
const cacheLine = 8

func roundUp(n int) int { return (n + cacheLine - 1) &^ (cacheLine - 1) }

// Vector returns n zeros.
func (s *Scratch) Vector(n int) []Element {
	size := roundUp(n)
	i := slices.IndexFunc(s.blocks, func(b block) bool { return cap(b)-len(b) >= size })
	if i < 0 {
		i, s.blocks = len(s.blocks), append(s.blocks, make(block, 0, max(size, minBlock)))
	}
	start := len(s.blocks[i])
	s.blocks[i] = s.blocks[i][:start+size]
	return s.blocks[i][start : start+n : start+n]
}

// Matrix returns a matrix of zeros.
func (s *Scratch) Matrix(rows, cols int) Matrix {
	// An odd number of lines per row spreads a column over all of the cache's sets.
	stride := roundUp(cols) | cacheLine
	return Matrix{Rows: rows, Cols: cols, stride: stride, data: s.Vector(rows * stride)}
}

// Release wipes all that s handed out. Neither may be used afterward.
func (s *Scratch) Release() {
	for i, b := range s.blocks {
		clear(b)
		s.blocks[i] = b[:0]
	}
	s.pool.put(s)
}
