package ledgerclient

// When all the replicas are slow, a watch gains nothing by moving. It loses its place at one
// door, joins the back of another's queue, and costs a handshake and a proof of the log. If
// thousands do so, no watch ever begins, and their asking keeps the replicas slow. So a
// standing watch leaves a replica only for one that has just been seen to do better.

import (
	"context"
	"time"
)

const (
	// leastDoubt is the first pause between two looks for a better replica.
	leastDoubt = 250 * time.Millisecond
	// longestDoubt bounds the stay at a replica that is silent or suspect, which may be lying.
	longestDoubt = 30 * time.Second
)

// A stay is the time that a watch spends at one server.
type stay struct {
	client *Client
	server int
	leave  func()
	// A watch that is not loyal leaves at the first doubt. Those are few.
	loyal bool
	// opening is how the stream's beginning is coming along.
	opening *opening
}

// probeUnlessHeard does for a pinned call what the pool does for any other. A replica that was silent before
// a watch came is then left without waiting for a keepalive: a member that has just started may have only seconds.
func (c *Client) probeUnlessHeard(server int) (heard func()) {
	timer := time.AfterFunc(leastDoubt, func() { c.Pool.Check(server) })
	return func() { timer.Stop() }
}

// heedProbes leaves a server that fails a probe.
func (s stay) heedProbes(ctx context.Context, down <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-down:
		}
		for down = nil; down == nil && ctx.Err() == nil; down = s.client.Pool.Down(s.server) {
			s.doubt(ctx, func() bool { return s.client.Pool.IsSuspect(s.server) }, s.anotherPasses)
		}
	}
}

// fellSilent leaves a server whose keepalive is late, unless ctx ends first.
func (s stay) fellSilent(ctx context.Context) { s.doubt(ctx, always, s.anotherPasses) }

// neverBegan is fellSilent for a watch that may be waiting its turn at a swamped replica.
func (s stay) neverBegan(ctx context.Context) {
	pool := s.client.Pool
	s.doubt(ctx, always, func(ctx context.Context) bool {
		queued := pool.Passes(ctx, s.server) && pool.Swamped()
		return !queued && s.anotherPasses(ctx)
	})
}

func always() bool { return true }

// doubt leaves as soon as better holds, unless the doubt or ctx ends first.
func (s stay) doubt(ctx context.Context, lasts func() bool, better func(context.Context) bool) {
	pool := s.client.Pool
	for began := time.Now(); ctx.Err() == nil && lasts(); {
		back := pool.Back()
		leaves := !s.loyal || time.Since(began) > longestDoubt || better(ctx)
		if leaves && ctx.Err() == nil && lasts() && !s.opening.crawls() {
			s.leave()
			return
		}
		select {
		case <-ctx.Done():
		case <-back:
		case <-time.After(pool.Backoff(min(leastDoubt+time.Since(began), surveyPatience))):
		}
	}
}

func (s stay) anotherPasses(ctx context.Context) bool {
	for _, other := range s.client.Pool.Order(ctx) {
		if other != s.server && ctx.Err() == nil && s.client.Pool.Passes(ctx, other) {
			return true
		}
	}
	return false
}
