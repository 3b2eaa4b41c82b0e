// Package workpool shares the processors among expensive checks, so that urgent
// ones never wait for a backlog of bulky ones.
package workpool

import (
	"container/list"
	"context"
	"sync"
)

// A Class of work goes ahead of every class that is declared after it.
type Class int

const (
	// Small work takes a fraction of a millisecond, like a certificate.
	Small Class = iota
	// Urgent work is what a closed poll is waiting for.
	Urgent
	// Bulk work comes in bursts that last for seconds.
	Bulk
	classes
)

// A Pool runs work on its callers' goroutines, a few at a time. It does not
// bound how many wait: callers are admitted before they get here.
type Pool struct {
	mu      sync.Mutex
	running int
	// A class starts work only while fewer than its limit are running in all.
	limit   [classes]int
	waiting [classes]list.List // of chan struct{}, closed when it is their turn
}

// New returns a pool for this many processors. Bulk work leaves a quarter of
// them to consensus and the network. Small work has places of its own, so it
// never waits for work of another class to end.
func New(processors int) *Pool {
	return &Pool{limit: [classes]int{
		Small:  processors + max(1, processors/4),
		Urgent: processors,
		Bulk:   max(1, processors*3/4),
	}}
}

// Do waits for its turn, first come first served within a class, and returns
// work's error. If ctx ends first, work is not called.
func (p *Pool) Do(ctx context.Context, class Class, work func() error) error {
	turn := make(chan struct{})
	p.mu.Lock()
	place := p.waiting[class].PushBack(turn)
	p.dispatch()
	p.mu.Unlock()

	defer p.leave(class, place, turn)
	select {
	case <-turn:
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Waiting counts the callers of a class that have not yet started.
func (p *Pool) Waiting(class Class) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.waiting[class].Len()
}

func (p *Pool) leave(class Class, place *list.Element, turn chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-turn:
		p.running--
		p.dispatch()
	default:
		p.waiting[class].Remove(place)
	}
}

func (p *Pool) dispatch() {
	for class := range classes {
		queue := &p.waiting[class]
		for queue.Len() > 0 && p.running < p.limit[class] {
			p.running++
			close(queue.Remove(queue.Front()).(chan struct{}))
		}
	}
}
