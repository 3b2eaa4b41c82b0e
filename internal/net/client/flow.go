package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// A download is given up for being slow, and never for being long. And since all
// gateways are behind the same link, a second is asked for the same bytes only on
// trial: if it is no faster than the first, it is the link that is slow. But the first
// may be sending junk, so one other is in the end let run beside it.

const (
	// leastRate is in bytes a second.
	leastRate = 1000
	// maxPeriods bounds a download that keeps just above the least rate.
	maxPeriods = 40
	// beat is how often an attempt is compared with those that began before it.
	beat = 2 * time.Second
	// trialGap is the time between trials, while bytes are coming.
	trialGap = 15 * time.Second
)

var errNoFaster = errors.New("this gateway is no faster than another")

// A flow counts the bytes that have come for the calls made with one context.
type flow struct {
	bytes atomic.Int64
	last  atomic.Pointer[time.Time]
	// busy is for how long they have been coming, in nanoseconds. An outage is no part of that.
	busy  atomic.Int64
	outer *flow
	// repeats is how many of the bytes an earlier attempt had got too. Only those beyond are news, here and further out.
	repeats int64
	onNews  func(bytes int64)
	// stall is the period of [WithStallTimeout], if this flow is its.
	stall time.Duration
}

type flowKey struct{}

func flowOf(ctx context.Context) *flow {
	f, _ := ctx.Value(flowKey{}).(*flow)
	return f
}

func withFlow(ctx context.Context) (context.Context, *flow) {
	f := &flow{outer: flowOf(ctx)}
	return context.WithValue(ctx, flowKey{}, f), f
}

func (f *flow) add(n int) {
	now, news := time.Now(), int64(n)
	for ; f != nil && n > 0; f = f.outer {
		news = min(news, f.bytes.Add(int64(n))-f.repeats)
		if news > 0 && f.onNews != nil {
			f.onNews(news)
		}
		if before := f.last.Swap(&now); before != nil {
			f.busy.Add(int64(min(now.Sub(*before), AttemptTimeout)))
		}
	}
}

func (f *flow) busyFor() time.Duration { return time.Duration(f.busy.Load()) }

// quietFor returns the time since the last byte.
func (f *flow) quietFor() time.Duration { return time.Since(*cmp.Or(f.last.Load(), new(time.Time))) }

func isFlowing(bytes int64, period time.Duration) bool {
	return float64(bytes) >= leastRate*period.Seconds()
}

// WithStallTimeout is [context.WithTimeout] for calls of a [Client] that download
// much. The time is given again for as long as bytes keep coming, but not for those that a retry fetches again.
func WithStallTimeout(ctx context.Context, period time.Duration) (context.Context, context.CancelFunc) {
	ctx, f := withFlow(ctx)
	f.stall = period
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(period, func() { cancel(context.DeadlineExceeded) })
	end := time.Now().Add(maxPeriods * min(period, math.MaxInt64/maxPeriods))
	var news atomic.Int64
	f.onNews = func(bytes int64) {
		if isFlowing(news.Add(bytes), period) {
			news.Store(0)
			timer.Reset(min(period, time.Until(end)))
		}
	}
	return ctx, func() {
		cancel(nil)
		timer.Stop()
	}
}

// WithProgress has onBytes called whenever a [Client]'s calls get some that are not a retry's repeats.
func WithProgress(ctx context.Context, onBytes func()) context.Context {
	ctx, f := withFlow(ctx)
	f.onNews = func(int64) { onBytes() }
	return ctx
}

// A reach is the most bytes that any attempt has got, of one gateway's answer to one question.
type reach struct{ bytes atomic.Int64 }

// attempt returns the context for the next attempt, and a function to call at its end.
func (r *reach) attempt(ctx context.Context) (context.Context, func()) {
	ctx, f := withFlow(ctx)
	f.repeats = r.bytes.Load()
	return ctx, func() { r.bytes.Store(max(r.bytes.Load(), f.bytes.Load())) }
}

// every calls do at each period until ctx ends. Most calls are over before the first.
func every(ctx context.Context, period time.Duration, do func()) {
	timer := time.AfterFunc(period, func() {
		for ctx.Err() == nil {
			do()
			select {
			case <-time.After(period):
			case <-ctx.Done():
			}
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
}

// turns shares the link among the attempts at one question. An attempt gives way
// only to older ones, so a gateway cannot keep the link by starting afresh.
type turns struct {
	slowStart time.Duration

	mu        sync.Mutex
	attempts  []*turn // oldest first
	nextTrial time.Time
}

// A turn is one attempt. turns.mu guards it.
type turn struct {
	// flow is that of its present try, if it has one.
	flow *flow
	// bytes is what that had got at the last beat, and lastBeat the part which came in that beat.
	bytes, lastBeat int64
	// outdone is set once it has failed a trial.
	outdone bool
}

// inTurn makes one attempt, which may take several tries.
func inTurn[T any](ctx context.Context, all *turns, try func(context.Context) (T, error)) (value T, err error) {
	t := all.enter()
	defer all.leave(t)
	for notBefore := time.Now(); ctx.Err() == nil; notBefore = time.Now().Add(2 * trialGap) {
		all.await(ctx, t, notBefore)
		trying, cancel := all.watch(ctx, t)
		value, err = try(trying)
		cause := context.Cause(trying)
		cancel()
		if err == nil || cause != errNoFaster {
			return value, err
		}
	}
	return value, fmt.Errorf("%w: %w", api.Refuse(api.Reason_REASON_UNAVAILABLE, "it was not its turn"), ctx.Err())
}

func (all *turns) enter() *turn {
	all.mu.Lock()
	defer all.mu.Unlock()
	t := new(turn)
	all.attempts = append(all.attempts, t)
	return t
}

func (all *turns) leave(t *turn) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.attempts = slices.DeleteFunc(all.attempts, func(other *turn) bool { return other == t })
}

func (all *turns) olderThan(t *turn) []*turn {
	return all.attempts[:max(slices.Index(all.attempts, t), 0)]
}

// areFlowing judges attempts together, since on a slow link each has only a part of it.
func areFlowing(attempts []*turn) bool {
	var recent int64
	for _, t := range attempts {
		if t.flow != nil {
			recent += max(t.lastBeat, t.flow.bytes.Load()-t.bytes)
		}
	}
	return isFlowing(recent, beat)
}

// await returns once the older attempts are not getting bytes, or a trial is due.
func (all *turns) await(ctx context.Context, t *turn, notBefore time.Time) {
	for !all.mayTry(t, notBefore) {
		select {
		case <-time.After(beat / 10):
		case <-ctx.Done():
			return
		}
	}
}

func (all *turns) mayTry(t *turn, notBefore time.Time) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	t.flow, t.bytes, t.lastBeat = nil, 0, 0
	if !areFlowing(all.olderThan(t)) {
		return true
	}
	now := time.Now()
	if now.Before(notBefore) || now.Before(all.nextTrial) {
		return false
	}
	all.nextTrial = now.Add(trialGap)
	return true
}

// watch returns the context of one try, which ends if it stalls or fails its trial.
func (all *turns) watch(ctx context.Context, t *turn) (context.Context, context.CancelFunc) {
	ctx, stop := WithStallTimeout(ctx, AttemptTimeout+all.slowStart)
	ctx, cancel := context.WithCancelCause(ctx)
	all.mu.Lock()
	t.flow = flowOf(ctx)
	all.mu.Unlock()
	every(ctx, beat, func() {
		if all.isOutdone(ctx, t) {
			cancel(errNoFaster)
		}
	})
	return ctx, func() {
		cancel(nil)
		stop()
	}
}

// isOutdone notes a beat, and reports whether t should give way to older attempts
// that are at least half as far on and half as fast: to one the first time, and then to two.
func (all *turns) isOutdone(ctx context.Context, t *turn) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if ctx.Err() != nil {
		return false
	}
	wholeBeat, bytes := t.bytes > 0, flowOf(ctx).bytes.Load()
	t.bytes, t.lastBeat = bytes, bytes-t.bytes
	rivals := 0
	for _, older := range all.olderThan(t) {
		if 2*older.bytes >= t.bytes && 2*older.lastBeat >= t.lastBeat {
			rivals++
		}
	}
	takesRoom := t.lastBeat > 0 && areFlowing(all.attempts)
	if !wholeBeat || !takesRoom || rivals == 0 || (t.outdone && rivals == 1) {
		return false
	}
	t.outdone = true
	return true
}
