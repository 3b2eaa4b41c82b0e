package backlog

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
)

const (
	// A job that has collected dealings for so long is waiting for members, and takes no room.
	maxRoomAge = 10 * time.Second
	// A job with no more than shortSpan for its draw has no time to spare.
	shortSpan = 20 * time.Second
)

// A Pacer holds draws back while enough dealings are on their way. A job's
// key window begins at its draw, so waiting here shortens it only if the close is
// near. It is safe for concurrent use.
type Pacer struct {
	look    func() View
	turn    *semaphore.Weighted
	drawing atomic.Int64 // the slices of the jobs that are let through and not yet drawn
	window  window       // guarded by turn
}

// A View is what a Pacer needs to know of the ledger.
type View struct {
	Open      []*api.Job
	Now       time.Time
	RoundTrip time.Duration
	// Lag is how long this replica is kept waiting for a processor.
	Lag time.Duration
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

// latestDraw is halfway to a job's deadline, which is never after its close. Jobs
// with time to spare are spread over the next quarter: those of a rush have the
// same deadline, and if all went at once none would get its key.
func latestDraw(job *api.Job) time.Time {
	requested := time.UnixMilli(job.GetRequested().GetTimeMs())
	span := time.UnixMilli(job.DeadlineMs).Sub(requested)
	spread := max(span-shortSpan, 0) / 4
	return requested.Add(span/2 + spread*time.Duration(job.Id%100)/100)
}

func (p *Pacer) hasRoom() bool {
	slices := p.drawing.Load() // first, so that a job that is drawn meanwhile is not missed
	view := p.look()
	for _, job := range view.Open {
		if job.Stage == api.Stage_STAGE_KEYGEN && age(job, view.Now) < maxRoomAge {
			slices += int64(Missing(job)) * int64(job.Spec().GetCommittee())
		}
	}
	return p.window.admits(slices, view)
}
