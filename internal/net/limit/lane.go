package limit

import (
	"cmp"
	"context"
	"sync"
)

// A Lane bounds how many of an allowance's requests do costly work at once. Callers take
// turns, so one with a thousand requests delays another by one. So do the paths of each caller,
// which may be a gateway that speaks for many. It is safe for concurrent use.
//
// A rate is not enough for that: it learns what a request costs only afterwards.
type Lane struct {
	mu      sync.Mutex
	width   int
	free    int // below zero while more are inside than it now has room for
	waiting turns
	// held counts each group's places, in a lane that keeps some spare.
	held map[any]int
}

// NewLane returns a lane for so many requests at once.
func NewLane(width int) *Lane { return &Lane{width: width, free: width} }

// NewSparingLane is for work that a caller can make slow, for which turns are not enough. No caller gets a place while
// they hold as many as are free. So one alone has the number given, all together twice that, and a few never keep out another.
func NewSparingLane(each int) *Lane {
	return &Lane{width: 2 * each, free: 2 * each, held: map[any]int{}}
}

// Resize changes how many requests may be in the lane at once.
func (l *Lane) Resize(width int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free, l.width = l.free+width-l.width, width
	l.callNext()
}

// Enter waits for the turn of ctx's caller, in a lane that belongs to no allowance.
// There allowances take turns, and so do the callers of each. Unless it fails, leave must be called.
func (l *Lane) Enter(ctx context.Context) (leave func(), err error) {
	t := cmp.Or(ticketOf(ctx), new(ticket))
	var group, member any = t.allowance, t.caller
	if l.held != nil {
		group, member = member, group
	}
	return func() { l.leave(group) }, l.enter(ctx, group, member)
}

// InTurn runs work in the lane of ctx's request, if it has one. It refuses instead if the
// caller has meanwhile overdrawn its rate. Work must not call it again.
func InTurn[T any](ctx context.Context, work func() (T, error)) (none T, err error) {
	t := ticketOf(ctx)
	if t == nil || t.allowance.Lane == nil {
		return work()
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer context.AfterFunc(t.ctx, giveUp)() // work that is [ChargedAs] a request may outlive it, but its wait may not
	if err := t.allowance.Lane.enter(ctx, t.caller, t.path); err != nil {
		return none, err
	}
	defer t.allowance.Lane.leave(t.caller)
	if err := t.take(0); err != nil {
		return none, err
	}
	return work()
}

// enter has groups take turns, and so do the members of each.
func (l *Lane) enter(ctx context.Context, group, member any) error {
	called := l.join(group, member)
	if called == nil {
		return nil
	}
	select {
	case <-called:
		return nil
	case <-ctx.Done():
	}
	l.mu.Lock()
	waited := l.waiting.remove(group, member, called)
	l.mu.Unlock()
	if !waited {
		l.leave(group) // its turn came at the same moment
	}
	return ctx.Err()
}

// join returns nil if there is no need to wait.
func (l *Lane) join(group, member any) chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasPlaceFor(group) {
		l.count(group, 1)
		return nil
	}
	called := make(chan struct{})
	l.waiting.push(group, member, called)
	return called
}

func (l *Lane) leave(group any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count(group, -1)
	l.callNext()
}

func (l *Lane) hasPlaceFor(group any) bool { return l.free > l.held[group] }

// count gives a group a place, or with -1 takes it back.
func (l *Lane) count(group any, change int) {
	if l.free -= change; l.held == nil {
		return
	}
	if l.held[group] += change; l.held[group] == 0 {
		delete(l.held, group)
	}
}

// callNext passes over only groups that are inside, and so over few.
func (l *Lane) callNext() {
	for next := l.waiting.order.Front(); next != nil && l.free > 0; {
		if group := next.Value.(*turns).key; l.hasPlaceFor(group) {
			l.waiting.order.MoveToFront(next)
			l.count(group, 1)
			close(l.waiting.pop().(chan struct{}))
			next = l.waiting.order.Front()
		} else {
			next = next.Next()
		}
	}
}
