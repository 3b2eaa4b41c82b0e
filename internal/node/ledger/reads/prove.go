package reads

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
)

// jobProofBudget holds the proofs of 20,000 jobs that close together, at several kilobytes each.
const jobProofBudget = 128 << 20

// ErrNotCosigned means that a checkpoint did not come in time.
var ErrNotCosigned = api.Refuse(api.Reason_REASON_UNAVAILABLE, "too few replicas have signed the log")

// A Prover holds the replica's latest checkpoint, and proves leaves under it. It is safe for concurrent use.
type Prover struct {
	state    *state.State
	patience time.Duration
	waits    prometheus.Observer
	latest   atomic.Pointer[Published]
	// jobProofs are kept under the indexes of their first and last leaves.
	jobProofs *cache.Cache[[2]uint64, *api.LogProof]
}

// A Published checkpoint is the replica's latest until Replaced is closed. The first has no text.
type Published struct {
	state.Cosigned
	Replaced chan struct{}
}

// Covers reports whether the checkpoint is of a log of at least this size.
func (p *Published) Covers(size uint64) bool { return p.Checkpoint != "" && p.Size >= size }

// NewProver returns one that waits for signatures for at most patience, and tells waits how many seconds each wait took.
func NewProver(s *state.State, patience time.Duration, waits prometheus.Observer) *Prover {
	p := &Prover{state: s, patience: patience, waits: waits, jobProofs: cache.New[[2]uint64, *api.LogProof](jobProofBudget)}
	p.latest.Store(&Published{Replaced: make(chan struct{})})
	return p
}

// Latest never waits.
func (p *Prover) Latest() *Published { return p.latest.Load() }

// Publish takes a longer checkpoint, and wakes those who wait for one.
func (p *Prover) Publish(cosigned state.Cosigned) {
	close(p.latest.Swap(&Published{Cosigned: cosigned, Replaced: make(chan struct{})}).Replaced)
}

// DropIdle frees the proofs that nobody has asked for in so long.
func (p *Prover) DropIdle(idle time.Duration) { p.jobProofs.DropIdle(idle) }

// Await returns a checkpoint with Q signatures, of a log of at least this size.
func (p *Prover) Await(ctx context.Context, size uint64) (state.Cosigned, error) {
	latest := p.latest.Load()
	if latest.Covers(size) {
		return latest.Cosigned, nil
	}
	began := time.Now()
	defer func() { p.waits.Observe(time.Since(began).Seconds()) }()
	ctx, cancel := context.WithTimeout(ctx, p.patience)
	defer cancel()
	for ; !latest.Covers(size); latest = p.latest.Load() {
		select {
		case <-latest.Replaced:
		case <-ctx.Done():
			return state.Cosigned{}, ErrNotCosigned
		}
	}
	return latest.Cosigned, nil
}

// Prove shows leaves that this replica has applied, once Q replicas have signed
// for them. With no leaves it returns nil.
func (p *Prover) Prove(ctx context.Context, leaves ...uint64) (*api.LogProof, error) {
	if len(leaves) == 0 {
		return nil, nil
	}
	cosigned, err := p.Await(ctx, slices.Max(leaves)+1)
	if err != nil {
		return nil, err
	}
	return p.state.Prove(cosigned, leaves...)
}

// ProveJob shows a record's milestones, but for the first skip. A whole committee asks for the same ones
// at once, so the proof is shared, and must not be modified.
func (p *Prover) ProveJob(ctx context.Context, record *api.Job, skip int) (*api.LogProof, error) {
	leaves := record.Leaves[skip:]
	last := slices.Max(leaves)
	cosigned, err := p.Await(ctx, last+1)
	if err != nil {
		return nil, err
	}
	return p.jobProofs.Get(ctx, [2]uint64{leaves[0], last}, func() (*api.LogProof, int, error) {
		proof, err := p.state.Prove(cosigned, leaves...)
		return proof, proto.Size(proof), err
	})
}

// Present covers all that this replica has applied.
func (p *Prover) Present(ctx context.Context) (state.Cosigned, error) {
	return p.Await(ctx, p.state.Summary().Head.GetSize())
}
