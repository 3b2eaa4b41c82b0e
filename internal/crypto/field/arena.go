package field

import (
	"sync"
	"sync/atomic"
)

// An arena lends Scratches their long vectors, and has its pages taken away whenever none is out.
type arena struct {
	memory []Element
	vacate func(touched int)

	mu sync.Mutex
	// The memory from next on is free, and zero. That from touched on has not been lent since it was vacated.
	next, touched int
	loans         int
}

type loan struct{ from, to int }

var processArena atomic.Pointer[arena]

// UseArena is for a process that makes a proof now and then, beside many like it. Scratches take their long vectors
// from memory, which must be zero, for as long as that has room. Whenever all are back, vacate is told how much of its
// front they used, and may give that to the kernel. The next process then proves in the same pages.
func UseArena(memory []Element, vacate func(touched int)) {
	processArena.Store(&arena{memory: memory, vacate: vacate})
}

func (a *arena) lend(size int) (l loan, lent bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if size > len(a.memory)-a.next {
		return loan{}, false
	}
	l = loan{a.next, a.next + size}
	a.next, a.touched, a.loans = l.to, max(a.touched, l.to), a.loans+1
	return l, true
}

// takeBack wipes a loan. Unless that is the latest, its room is lost until all are back.
func (a *arena) takeBack(l loan) {
	clear(a.memory[l.from:l.to])
	a.mu.Lock()
	defer a.mu.Unlock()
	if l.to == a.next {
		a.next = l.from
	}
	if a.loans--; a.loans == 0 {
		a.vacate(a.touched)
		a.next, a.touched = 0, 0
	}
}
