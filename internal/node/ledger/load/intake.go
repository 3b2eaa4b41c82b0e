package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// The queue at the door bounds only what is ready to run. A bundle that has been proposed is
// not, so thousands could be on their way to the log at once. Each would then take seconds, be
// sent to the leader again, and stand before every heartbeat and every other write. So a
// replica works on no more bundles than it has taken in the last second. The rest wait, and cost nothing.

const (
	// LeastIntake is how many it may always work on.
	LeastIntake = 128
	intakeSpan  = time.Second
	// A replica whose bundles wait for overdueAfter is swamped. Their senders must hear
	// that before they lose patience, and send them to the other replicas too.
	overdueAfter = 2 * time.Second
)

// An Intake is safe for concurrent use.
type Intake struct {
	lane    *limit.Lane
	overdue func()
	waiting atomic.Int64

	mu sync.Mutex
	// taken has the times of the last span's bundles, and since is when they began to come without a pause.
	taken []time.Time
	since time.Time
}

// NewIntake returns one that calls overdue when bundles have queued for seconds.
func NewIntake(overdue func()) *Intake {
	return &Intake{lane: limit.NewLane(LeastIntake), overdue: overdue}
}

// Enter waits for a bundle's turn. Unless it fails, leave must be told whether the bundle was taken.
func (in *Intake) Enter(ctx context.Context) (leave func(taken bool), err error) {
	came := time.Now()
	in.resize(false)
	in.waiting.Add(1)
	leaveLane, err := in.lane.Enter(ctx)
	in.waiting.Add(-1)
	if err != nil {
		return nil, err
	}
	waited := time.Since(came)
	return func(taken bool) {
		// Only a wait while others were being taken shows a queue. One through an outage does not.
		if takingFor := in.resize(taken); min(waited, takingFor) >= overdueAfter {
			in.overdue()
		}
		leaveLane()
	}, nil
}

// Waiting counts the bundles that have yet to have their turn.
func (in *Intake) Waiting() int { return int(in.waiting.Load()) }

// resize fits the lane to the last span, and returns for how long bundles have been taken without a pause.
func (in *Intake) resize(oneMore bool) (takingFor time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	now := time.Now()
	for len(in.taken) > 0 && now.Sub(in.taken[0]) >= intakeSpan {
		in.taken = in.taken[1:]
	}
	if len(in.taken) == 0 {
		in.since = now
	}
	if oneMore {
		in.taken = append(in.taken, now)
	}
	in.lane.Resize(max(LeastIntake, len(in.taken)))
	return now.Sub(in.since)
}
