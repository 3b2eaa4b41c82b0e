package backlog

import (
	"maps"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// tripsBetweenBatches is how far apart a poll's dealings reach the log, if they are too large for one batch.
const tripsBetweenBatches = 3

// A Transit knows when each new poll's dealings last reached the log. The zero value is ready, and safe for concurrent use.
type Transit struct {
	mu     sync.Mutex
	latest map[uint64]arrival
	swept  time.Time
}

type arrival struct {
	dealings int
	noticed  time.Time
}

// Explains is [InTransit], but ends soon after some of a poll's dealings have come. They all set out together,
// and their carrier has waited for the others already. So those are lost, and not just far away.
func (t *Transit) Explains(job *api.Job, now time.Time, roundTrip time.Duration) bool {
	if inTransit := InTransit(job, now, roundTrip); !inTransit || len(job.Dealings) == 0 || job.Edition < genesis.FifthEdition {
		return inTransit
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil {
		t.latest = map[uint64]arrival{}
	}
	if now.Sub(t.swept) > maxTransit {
		maps.DeleteFunc(t.latest, func(_ uint64, a arrival) bool { return now.Sub(a.noticed) > maxTransit })
		t.swept = now
	}
	if t.latest[job.Id].dealings != len(job.Dealings) {
		t.latest[job.Id] = arrival{len(job.Dealings), now}
	}
	return now.Sub(t.latest[job.Id].noticed) < tripsBetweenBatches*roundTrip
}
