package operator

// A check reads a whole file, so one that keeps failing is repeated ever more slowly. But a piece must be rebuilt
// as soon as enough members are back, or the next lost disk may be one too many. So between
// checks a member keeps asking for just one of the pieces that it could not get.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// probeEvery is well within the 30 s in which a repair is promised.
	probeEvery = 10 * time.Second
	// maxStuck is for each job. maxProbing is for all, and leaves most of a stream's window to the checks.
	maxStuck, maxProbing = 32, 4
)

// stuckBatches has some of the batches that no gateway could rebuild: for each set of signers, the smallest.
type stuckBatches struct {
	mu      sync.Mutex
	batches []*api.Batch
}

// add is for the rebuilds of one check, which run together.
func (s *stuckBatches) add(batch *api.Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.IndexFunc(s.batches, func(other *api.Batch) bool { return sameSigners(batch, other) })
	switch {
	case at < 0 && len(s.batches) < maxStuck:
		s.batches = append(s.batches, batch)
	case at >= 0 && len(batch.Certificate.Entries) < len(s.batches[at].Certificate.Entries):
		s.batches[at] = batch
	}
}

func sameSigners(a, b *api.Batch) bool {
	return slices.EqualFunc(a.Certificate.Signatures, b.Certificate.Signatures, func(a, b *api.Certificate_Signature) bool { return a.Member == b.Member })
}

// probe asks for the batches in turn, and has the job checked once one can be had. It ends then, or with ctx.
func (r *repairer) probe(ctx context.Context, job uint64, stuck []*api.Batch, fetch func(*api.Batch) error) {
	for turn := 0; len(stuck) > 0 && sleep.For(ctx, between(probeEvery/2, probeEvery)) == nil; turn++ {
		if r.probing.Acquire(ctx, 1) != nil {
			return
		}
		err := fetch(stuck[turn%len(stuck)])
		r.probing.Release(1)
		if err == nil {
			r.plan(job, 0)
			return
		}
	}
}
