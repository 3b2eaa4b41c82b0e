package backlog

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
)

const (
	// window is how many slices, of 39 KB each, may be on their way in dealings:
	// those of 33 jobs at 6 of 10. That keeps a ledger and its dealers busy. More
	// would only wait, and on a machine that runs them all, starve the ledger.
	window = 2000
	// The window grows with the round trip beyond this, as TCP's does.
	windowRoundTrip = 15 * time.Millisecond
	// A job that has collected dealings for so long is waiting for members, and takes no room.
	maxRoomAge = 10 * time.Second
)

// A Pacer holds draws back while enough dealings are on their way. A job's
// key window begins at its draw, so waiting here shortens it only if the close is
// near. It is safe for concurrent use.
type Pacer struct {
	look     func() View
	turn     *semaphore.Weighted
	drawing  atomic.Int64 // the slices of the jobs that are let through and not yet drawn
	distance distance     // guarded by turn
}

// A View is what a Pacer needs to know of the ledger.
type View struct {
	Open      []*api.Job
	Now       time.Time
	RoundTrip time.Duration
}

// NewPacer returns a pacer that calls look whenever a job is waiting.
func NewPacer(look func() View) *Pacer { return &Pacer{look: look, turn: semaphore.NewWeighted(1)} }

// Wait returns when there is room for an undrawn job, or it can wait no longer,
// or ctx ends. Call done once the draw has been applied or has failed.
func (p *Pacer) Wait(ctx context.Context, job *api.Job, now time.Time) (done func()) {
	ctx, cancel := context.WithTimeout(ctx, latestDraw(job).Sub(now))
	defer cancel()
	if p.turn.Acquire(ctx, 1) == nil {
		defer p.turn.Release(1)
		for ctx.Err() == nil && !p.hasRoom() {
			select {
			case <-time.After(Freshness):
			case <-ctx.Done():
			}
		}
	}
	slices := int64(job.Spec().GetThreshold() * job.Spec().GetCommittee())
	p.drawing.Add(slices)
	return func() { p.drawing.Add(-slices) }
}

// latestDraw leaves a job half of its draw window, and so at least half of its time to the close.
func latestDraw(job *api.Job) time.Time {
	return time.UnixMilli((job.GetRequested().GetTimeMs() + job.DeadlineMs) / 2)
}

func (p *Pacer) hasRoom() bool {
	slices := p.drawing.Load() // first, so that a job that is drawn meanwhile is not missed
	view := p.look()
	for _, job := range view.Open {
		if job.Stage == api.Stage_STAGE_KEYGEN && age(job, view.Now) < maxRoomAge {
			slices += int64(Missing(job)) * int64(job.Spec().GetCommittee())
		}
	}
	return slices < p.distance.widen(window, view.RoundTrip)
}

// A distance is the least round trip seen, since load makes them longer.
type distance struct{ least time.Duration }

// widen notes a round trip, which is zero if unknown, and scales a window to the distance.
func (d *distance) widen(window int64, roundTrip time.Duration) int64 {
	if roundTrip > 0 && (d.least == 0 || roundTrip < d.least) {
		d.least = roundTrip
	}
	return window * int64(max(d.least, windowRoundTrip)) / int64(windowRoundTrip)
}
