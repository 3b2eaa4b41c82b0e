package backlog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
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
	look func() View
	// Jobs wait in one queue until they are overdue, and then in another, which goes first. Each is in order of deadline.
	turn, overdueTurn *sched.Scheduler
	overdue           atomic.Int64
	drawing           atomic.Int64 // the slices of the jobs that are let through and not yet drawn

	mu     sync.Mutex
	window window
}

// A View is what a Pacer needs to know of the ledger.
type View struct {
	Open      []*api.Job
	Now       time.Time
	RoundTrip time.Duration
	// Lag is how long this replica is kept waiting for a processor.
	Lag time.Duration
	// Behind is set while the boxes that check these jobs' dealings cannot keep up.
	Behind bool
}

// NewPacer returns a pacer that calls look whenever a job is waiting.
func NewPacer(look func() View) *Pacer {
	return &Pacer{look: look, turn: newTurn(), overdueTurn: newTurn()}
}

// Wait returns when there is room for an undrawn job, or it can wait no longer,
// or ctx ends. Call done once the draw has been applied or has failed.
//
// A network that is short of processors gains nothing by drawing more than it has room
// for: it would make no key at all, and lose the polls that have one. There an overdue
// job waits on, until its deadline if need be. It then fails undrawn, and blames nobody.
func (p *Pacer) Wait(ctx context.Context, job *api.Job, now time.Time) (done func()) {
	slices, deadline := slicesOf(job), time.UnixMilli(job.DeadlineMs)
	takeRoom := sync.OnceFunc(func() { p.drawing.Add(slices) })
	admitted := await(ctx, p.turn, deadline, latestDraw(job).Sub(now), func() bool { return p.overdue.Load() == 0 && p.hasRoom() }, takeRoom)
	if !admitted && drawSpan(job) > shortSpan {
		p.overdue.Add(1)
		await(ctx, p.overdueTurn, deadline, deadline.Sub(p.look().Now), func() bool { return p.hasRoom() || !p.strained() }, takeRoom)
		p.overdue.Add(-1)
	}
	takeRoom()
	return func() { p.drawing.Add(-slices) }
}

func newTurn() *sched.Scheduler { return sched.New(1, func(int) {}) }

// await reports whether the caller got its turn, and then saw ready hold, within the limit.
// If so it calls take before the next has its turn, or any number could see the same room.
func await(ctx context.Context, turn *sched.Scheduler, deadline time.Time, limit time.Duration, ready func() bool, take func()) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := turn.DoBy(ctx, sched.Urgent, deadline, func() error {
		for !ready() {
			if err := sleep.For(ctx, Freshness); err != nil {
				return err
			}
		}
		take()
		return nil
	})
	return err == nil
}

func drawSpan(job *api.Job) time.Duration {
	return time.Duration(job.DeadlineMs-job.GetRequested().GetTimeMs()) * time.Millisecond
}

// pastHalfway keeps a late draw clear of a tie: the rules excuse its members only if it waited for longer than they then have.
const pastHalfway = 50 * time.Millisecond

// latestDraw is just past halfway to a job's deadline, which is never after its close. Jobs
// with time to spare are spread over the next quarter: those of a rush have the
// same deadline, and if all went at once none would get its key.
func latestDraw(job *api.Job) time.Time {
	requested, span := time.UnixMilli(job.GetRequested().GetTimeMs()), drawSpan(job)
	spread := max(span-shortSpan, 0) / 4
	return requested.Add(span/2 + pastHalfway + spread*time.Duration(job.Id%100)/100)
}

func (p *Pacer) hasRoom() bool {
	slices := p.drawing.Load() // first, so that a job that is drawn meanwhile is not missed
	view := p.look()
	for _, job := range view.Open {
		if job.Stage == api.Stage_STAGE_KEYGEN && age(job, view.Now) < maxRoomAge {
			slices += int64(Missing(job)) * int64(job.Spec().GetCommittee())
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.window.admits(slices, view)
}

// strained reports whether the leader, or the boxes, have lately been short of processor time.
func (p *Pacer) strained() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.window.isShort()
}
