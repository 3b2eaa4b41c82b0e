// Package sched shares a node's processors among its jobs, and keeps
// an operator's process small while there is nothing to do.
package sched

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

// A Class ranks work before its deadline does.
type Class int

const (
	// Small work takes a fraction of a millisecond, like checking a certificate.
	Small Class = iota
	// Urgent work is what a poll's deadline is waiting for.
	Urgent
	// Bulk work comes in bursts that last for seconds, and must not starve the rest.
	Bulk
	// Background work has nobody waiting for it.
	Background
	classes
)

// A Scheduler runs a bounded number of tasks at once: the most urgent class
// first, and within a class the earliest deadline. Its queue is as long as the
// number of its callers, which they must bound.
type Scheduler struct {
	// A class starts work only while fewer than its slots are running in all.
	slots  [classes]int
	demand func(tasks int)

	mu       sync.Mutex
	running  int
	waiting  queue
	counts   [classes]int // of those waiting
	arrivals uint64
}

// New returns a scheduler of so many slots. It reports every change in the
// number of tasks, running and waiting, to demand, one call at a time.
func New(slots int, demand func(tasks int)) *Scheduler {
	return &Scheduler{slots: [classes]int{slots, slots, slots, slots}, demand: demand}
}

// NewSparing returns a scheduler for a process that has more to do than its tasks.
// Bulk work leaves a quarter of the processors free. Small work has slots of its own,
// so it never waits for work of another class to end.
func NewSparing(processors int) *Scheduler {
	bulk := max(1, processors*3/4)
	slots := [classes]int{Small: processors + max(1, processors/4), Urgent: processors, Bulk: bulk, Background: bulk}
	return &Scheduler{slots: slots, demand: func(int) {}}
}

// Waiting counts the tasks of a class that have no slot yet.
func (s *Scheduler) Waiting(class Class) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counts[class]
}

// Do waits for a slot and calls work, which must compute and never wait. If ctx
// ends first, the work is dropped.
func (s *Scheduler) Do(ctx context.Context, class Class, work func() error) error {
	return s.DoBy(ctx, class, time.Time{}, work)
}

// DoBy is Do for work that has a deadline.
func (s *Scheduler) DoBy(ctx context.Context, class Class, deadline time.Time, work func() error) error {
	return s.DoFor(ctx, class, deadline, 0, work)
}

// DoFor is DoBy for a part of one poll's work, of which other nodes do the other parts. Polls that close together have one
// deadline. If each node took them as they came, all would be half done together, so the poll with the lowest number goes first.
func (s *Scheduler) DoFor(ctx context.Context, class Class, deadline time.Time, poll uint64, work func() error) error {
	t := &task{class: class, deadline: deadline, poll: poll, start: make(chan struct{})}
	s.mu.Lock()
	s.arrivals++
	t.arrival = s.arrivals
	heap.Push(&s.waiting, t)
	s.counts[class]++
	s.dispatch()
	s.mu.Unlock()
	defer s.leave(t)

	select {
	case <-t.start:
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return work()
}

func (s *Scheduler) leave(t *task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.index == started {
		s.running--
	} else {
		heap.Remove(&s.waiting, t.index)
		s.counts[t.class]--
	}
	s.dispatch()
}

func (s *Scheduler) dispatch() {
	s.demand(s.running + len(s.waiting))
	for len(s.waiting) > 0 && s.running < s.slots[s.waiting[0].class] {
		t := heap.Pop(&s.waiting).(*task)
		s.running++
		s.counts[t.class]--
		close(t.start)
	}
}

// started is the index of a task that has left the queue.
const started = -1

type task struct {
	class    Class
	deadline time.Time
	poll     uint64
	arrival  uint64
	index    int
	start    chan struct{}
}

type queue []*task

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	switch a, b := q[i], q[j]; {
	case a.class != b.class:
		return a.class < b.class
	case !a.deadline.Equal(b.deadline):
		return a.deadline.Before(b.deadline)
	case a.poll != b.poll:
		return a.poll < b.poll
	default:
		return a.arrival < b.arrival
	}
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue) Push(x any) {
	t := x.(*task)
	t.index = len(*q)
	*q = append(*q, t)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	t.index, (*q)[last] = started, nil
	*q = (*q)[:last]
	return t
}
