package line

// A ledger takes only so many batches a second, however full they are. What is offered
// beyond that waits there for seconds, is sent again, and keeps the replicas from hearing
// each other. So a gateway that finds a queue at the ledger keeps no more batches under way
// than the ledger takes from it in under a second. Its batches then grow instead.

import (
	"math"
	"time"
)

const (
	// leastIntake is what may always be under way, as far as the ledger is concerned.
	leastIntake = 64
	// intakeMemory is how long the limit lasts after it was last needed.
	intakeMemory = 10 * time.Second
)

// An intake follows how fast the ledger takes this gateway's batches.
type intake struct {
	// taken has the times of the last second's, and since is when they began to come without a pause.
	taken        []time.Time
	since        time.Time
	limitedUntil time.Time
}

// note takes a batch that has been acknowledged. Only a wait while others were being taken
// shows a queue: after an outage the first answers are all late, and the line must hurry.
func (in *intake) note(now, submitted time.Time) {
	if len(in.taken) == 0 || now.Sub(in.taken[len(in.taken)-1]).Abs() >= slow/2 {
		in.since = now
	}
	in.taken = append(in.taken, now)
	if min(now.Sub(submitted), now.Sub(in.since)) >= slow {
		in.limitedUntil = now.Add(intakeMemory)
	}
}

// isLimited does not hold through an outage, when batches should be made ready for the ledger's return.
func (in *intake) isLimited(now time.Time) bool {
	return now.Before(in.limitedUntil) && len(in.taken) > 0
}

// limit returns how many batches may be under way.
func (in *intake) limit(now time.Time, underWay int) int {
	for len(in.taken) > 0 && now.Sub(in.taken[0]).Abs() >= slow {
		in.taken = in.taken[1:]
	}
	if !in.isLimited(now) {
		return math.MaxInt
	}
	limit := max(leastIntake, len(in.taken)*3/4)
	if 2*underWay >= limit {
		in.limitedUntil = now.Add(intakeMemory)
	}
	return limit
}
