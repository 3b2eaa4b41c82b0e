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
}

// NewLane returns a lane for so many requests at once.
func NewLane(width int) *Lane { return &Lane{width: width, free: width} }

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
	return l.leave, l.enter(ctx, t.allowance, t.caller)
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
	defer t.allowance.Lane.leave()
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
		l.leave() // its turn came at the same moment
	}
	return ctx.Err()
}

// join returns nil if there is no need to wait.
func (l *Lane) join(group, member any) chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free > 0 {
		l.free--
		return nil
	}
	called := make(chan struct{})
	l.waiting.push(group, member, called)
	return called
}

func (l *Lane) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free++
	l.callNext()
}

func (l *Lane) callNext() {
	for ; l.free > 0 && l.waiting.order.Len() > 0; l.free-- {
		close(l.waiting.pop().(chan struct{}))
	}
}
