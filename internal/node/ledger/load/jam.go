package load

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
)

// In a rush that the ledger cannot keep up with, every call of a member's may be answered, and its
// share still be too late: it was told to wait its turn, and then waits at each of several calls.
// That is not the member's doing. Three things together tell such a jam from dead committees. The
// replica has been swamped since the polls closed, which is when members wait their turn, and which
// strangers can bring about. Very many shares are lacking, which they cannot. And shares keep
// coming, so those that are lacking are in a queue.

const (
	// RushShares is how many shares make a rush.
	RushShares = 200
	// A jam is known to have lasted until the latest jamStep shares came, and is over if they take jamPause.
	jamStep, jamPause = 20, 10 * time.Second
)

// A Jam follows one replica's. The zero value has none. It is not safe for concurrent use.
type Jam struct {
	swampedAt    time.Time
	since, until time.Time
	// waiting is the jobs that lacked shares at the last look, and came counts the shares since until.
	waiting []*api.Job
	came    int
}

// Look must be called every second or so. It returns the jam that is going on, or two zero times.
func (j *Jam) Look(now time.Time, swamped bool, open []*api.Job) (since, until time.Time) {
	if swamped {
		j.swampedAt = now
	}
	var waiting []*api.Job
	lacks, total := map[uint64]int{}, 0
	for _, job := range open {
		if job.Stage == api.Stage_STAGE_DECRYPTING && job.ClosesMs() < j.swampedAt.UnixMilli() {
			waiting, lacks[job.Id] = append(waiting, job), backlog.Missing(job)
			total += backlog.Missing(job)
		}
	}
	if total < RushShares {
		*j = Jam{swampedAt: j.swampedAt}
		return j.since, j.until
	}
	for _, job := range j.waiting {
		// One that has gone at its deadline got nothing.
		if now.UnixMilli() < job.DeadlineMs {
			j.came += backlog.Missing(job) - lacks[job.Id]
		}
	}
	switch j.waiting = waiting; {
	case now.Sub(j.until) > jamPause:
		j.since, j.until, j.came = now, now, 0
	case j.came >= jamStep:
		j.until, j.came = now, 0
	}
	return j.since, j.until
}
