package operator

// A gateway keeps a member's signature for as long as the batch has to wait, and the piece may be lost meanwhile.
// No check can miss that piece until the ledger has the batch. So a member that is known to have
// lost something of an open poll follows its new batches. That reads each piece once, where a check reads them all.

import (
	"context"
	"os"
	"path/filepath"
	"strconv"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// predatesEmptyFolder reports whether the poll took ballots before this process began with no pieces at all.
func (r *repairer) predatesEmptyFolder(job *api.Job) bool {
	return r.beganEmpty && job.Keyed != nil && job.Keyed.TimeMs < r.ledger.TimeAt(r.peers.started).UnixMilli()
}

// watchful reports whether the ledger may yet accept a batch whose piece the member has lost.
func (f findings) watchful() bool { return f.lostSome && f.duty.seat != 0 && !f.duty.final }

// lossFile is in the data folder, and has the highest number of an open poll that the member has lost
// something of. Once the pieces have been rebuilt, nothing else would tell that to the next process.
const lossFile = "lost"

// notedLoss returns that number, or zero.
func (r *repairer) notedLoss() uint64 {
	text, _ := os.ReadFile(filepath.Join(r.config.DataDir, lossFile))
	job, _ := strconv.ParseUint(string(text), 10, 64)
	return job
}

func (r *repairer) noteLoss(job uint64, found findings) {
	if !found.watchful() {
		return
	}
	r.noting.Lock()
	defer r.noting.Unlock()
	if job <= r.notedLoss() {
		return
	}
	err := durable.WriteFile(filepath.Join(r.config.DataDir, lossFile), strconv.AppendUint(nil, job, 10), 0o600)
	if err != nil {
		r.log.Warn("cannot note that pieces were lost", "job", job, "error", err)
	}
}

// lookOut has a job checked once the ledger lists a batch beyond the duty's that this member signed and lacks.
// It ends then, or with ctx. Whatever one replica hides from it, the next round's check finds.
func (r *repairer) lookOut(ctx context.Context, id uint64, d duty) {
	for turn, next := 0, d.batches; sleep.For(ctx, r.ledger.Pool.Backoff(2*probeEvery)) == nil; turn++ {
		asking := r.ledger.Elsewhere(ctx, turn%len(r.config.Genesis.Replicas))
		response, err := r.ledger.GetJob(asking, &api.GetJobRequest{Id: id})
		if err != nil || response.GetJob().GetId() != id || !pieces.CanCode(response.Job) {
			continue
		}
		lacking := false
		// After an error, the next turn goes on from where this one stopped.
		r.eachBatchFrom(asking, response.Job, hearsay, next, func(batch *api.Batch, piece piecestore.Piece) {
			next = batch.Number + 1
			lacking = lacking || (pieces.Signed(batch.Certificate, d.seat) && !r.isSound(ctx, id, d, batch, piece.Batch))
		})
		if lacking {
			r.damageFound(id)
			return
		}
	}
}
