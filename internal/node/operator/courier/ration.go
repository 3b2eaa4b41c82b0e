package courier

// In a rush, work that is late most likely stands in a queue at the boxes, and a replica could only put a copy at
// the end of the same queue. If every member then turned to the replicas, their copies would be all that got done.
// Boxes that are late cannot be told from boxes that are out of reach, except by trying. So one detour goes first.
// If it was needed the rest follow, or a few of them if the replicas are swamped. One in vain puts the next off.
// That takes rounds, for which a far member has no time. So boxes that stay silent are taken to be out of reach.

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sched"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// The pause doubles with each detour in vain, up to longestPause. So the way is never shut.
	firstPause, longestPause = longestPatience, 8 * longestPatience
	// longestQueue, or half of its time if that is less, is the longest wait of a piece that no box is at work on.
	longestQueue = time.Minute
	// chooseEvery is how soon a piece in a queue notices that the reason for its wait has passed.
	chooseEvery = 250 * time.Millisecond
	// A detour that was needed allows a few more while the replicas are swamped, and otherwise plenty.
	few, plenty = 4, 1000
	// mostSaved, in detours that were needed, bounds the copies that follow if the boxes become slow just after they were out of reach.
	mostSaved = 16
)

// A worth is what a detour came to.
type worth int

const (
	// inVain is a copy of what the boxes were still at work on.
	inVain worth = iota
	// harmless is any other, such as a look that showed no need of a copy. It passes its turn on.
	harmless
	// needed is a copy of what the boxes had dropped, or could not be given.
	needed
)

// A ration is safe for concurrent use.
type ration struct {
	// turn has one place, for the piece that goes next. All members choose the same poll, which needs t of them.
	turn    *sched.Scheduler
	changed chan struct{}
	perNeed int

	mu sync.Mutex
	// allowed detours may go at once. With none, the next goes a pause after the last.
	allowed int
	last    time.Time
	pause   time.Duration
}

func newRation(perNeed int) *ration {
	return &ration{turn: sched.New(1, func(int) {}), changed: make(chan struct{}, 1), perNeed: perNeed, pause: firstPause}
}

// await returns once a detour may go, or ctx has ended. Only the first call of report counts.
func (r *ration) await(ctx context.Context, e Errand) (report func(worth), err error) {
	err = r.turn.DoFor(ctx, sched.Urgent, e.Deadline, e.Job.Id, func() error {
		for wait := r.take(); wait > 0; wait = r.take() {
			select {
			case <-time.After(wait):
			case <-r.changed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	var once sync.Once
	return func(w worth) { once.Do(func() { r.note(w) }) }, err
}

// take lets a detour go, or else returns how long it must wait if nothing changes.
func (r *ration) take() (wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	idle := time.Since(r.last)
	switch {
	case idle > 2*longestPause: // this is another rush
		r.allowed, r.pause = 0, firstPause
	case r.allowed > 0:
		r.allowed--
	case idle < r.pause:
		return r.pause - idle
	}
	r.last = time.Now()
	return 0
}

func (r *ration) note(w worth) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch w {
	case inVain:
		r.allowed, r.pause = 0, min(2*r.pause, longestPause)
	case harmless:
		r.allowed++
	case needed:
		r.allowed, r.pause = min(r.allowed+r.perNeed, mostSaved*r.perNeed), firstPause
	}
	sleep.Wake(r.changed)
}
