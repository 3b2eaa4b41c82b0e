package operator

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// longestJob bounds the time from a request to its final state.
	longestJob = records.MaxDuration + 2*records.MaxWindow
	// parallelRebuilds is how many of one job's batches are gathered at once.
	parallelRebuilds = 8
	batchesPerPage   = 500
	// rebuildTimeout outlasts a gateway's own wait for silent members.
	rebuildTimeout = time.Minute
)

// findings are what one check of a job leaves for the next.
type findings struct {
	done        bool // nothing is kept, or ever will be
	checkWithin time.Duration
	missing     int
	looked      bool

	// All that should be here was here and sound at the time scrubbed, with so
	// many batches, these members absent, and a file of this size.
	scrubbed time.Time
	batches  uint32
	final    bool
	absent   []int
	size     int64
}

// retentionLeft returns how much longer a job's pieces must be kept.
func (n *node) retentionLeft(job *api.Job) time.Duration {
	if !job.Stage.Final() {
		return math.MaxInt64
	}
	return n.until(job.Final.GetTimeMs() + n.config.Genesis.RetentionMs)
}

// tend brings a job's file to what it should be: it rebuilds what is missing,
// and drops what was never accepted or has outlived its retention.
func (r *repairer) tend(ctx context.Context, id uint64, last findings) (findings, error) {
	response, err := r.ledger.GetJob(ctx, &api.GetJobRequest{Id: id})
	if err != nil {
		return last, err
	}
	job := response.GetJob()
	found := findings{looked: true, checkWithin: r.retentionLeft(job), batches: job.Turnout.GetBatches(), final: job.Stage.Final()}
	if found.checkWithin <= 0 {
		// Deleting cannot be undone, so the time is not left to an estimate.
		status, err := r.ledger.Status(ctx)
		if err != nil || !ledgerclient.Serving(status) || status.TimeMs < job.Final.GetTimeMs()+r.config.Genesis.RetentionMs {
			last.checkWithin = minRepairRetry
			return last, err
		}
	}
	if found.checkWithin <= 0 || found.final && found.batches == 0 {
		return findings{done: true}, r.store.Remove(id)
	}
	if !last.looked && !found.final {
		// A batch that was signed just before the disk was lost may yet be accepted.
		found.checkWithin = settleDelay
	}

	if found.absent, err = r.peers.absent(ctx, job); err != nil {
		return last, err
	}
	unchanged := found.batches == last.batches && found.final == last.final &&
		slices.Equal(found.absent, last.absent) && r.store.Size(id) == last.size
	if unchanged && time.Since(last.scrubbed) < roundsPerScrub*r.config.RepairEvery {
		last.checkWithin = found.checkWithin
		return last, nil
	}
	if found.missing, err = r.scrub(ctx, job, found.absent); err == nil && found.missing == 0 {
		found.scrubbed, found.size = time.Now(), r.store.Size(id)
	}
	return found, err
}

// scrub reads every piece that this member should hold, rebuilds those that
// fail, and returns how many it could not. Pieces that are gone for good are
// no error: trying again soon would not help.
func (r *repairer) scrub(ctx context.Context, job *api.Job, absent []int) (missing int, err error) {
	if job.Stage.Final() {
		r.store.Forget(job.Id)
	}
	member, accepted := job.MemberNumber(r.public), make(map[piecestore.BatchID]bool)
	var failed atomic.Int64
	var rebuilds errgroup.Group
	rebuilds.SetLimit(parallelRebuilds)

	err = r.eachBatch(ctx, job, func(batch *api.Batch, piece piecestore.Piece) {
		accepted[piece.Batch] = true
		if !slices.Contains(keepers(batch, len(job.Drawn.Committee), absent), member) || r.isSound(ctx, job, member, batch, piece.Batch) {
			return
		}
		rebuilds.Go(func() error {
			err := r.rebuild(ctx, job, member, batch, piece)
			if err != nil {
				failed.Add(1)
			}
			if api.ReasonOf(err) == api.Reason_REASON_GONE {
				return nil
			}
			return err
		})
	})
	rebuildErr := rebuilds.Wait()
	if missing = int(failed.Load()); missing > 0 && rebuildErr == nil {
		r.log.Error("too few members have pieces to rebuild some batches from", "job", job.Id, "batches", missing)
	}
	if err == nil && job.Stage.Final() && len(accepted) == int(job.Turnout.GetBatches()) {
		err = r.store.Prune(job.Id, func(batch piecestore.BatchID) bool { return accepted[batch] })
	}
	return missing, errors.Join(err, rebuildErr)
}

// eachBatch visits a job's accepted batches, each with a piece that lacks only its data.
func (r *repairer) eachBatch(ctx context.Context, job *api.Job, visit func(*api.Batch, piecestore.Piece)) error {
	for from := uint32(0); from < job.Turnout.GetBatches(); {
		page, err := r.ledger.ListBatches(ctx, &api.ListBatchesRequest{Job: job.Id, From: from, Limit: batchesPerPage})
		if err != nil {
			return err
		}
		if len(page.Batches) == 0 {
			return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger lists only %d of the job's batches", from)
		}
		for _, batch := range page.Batches {
			statement, err := records.Batch(job, batch.Certificate)
			if err != nil {
				return err
			}
			piece := piecestore.Piece{Batch: statement.ID(), Accepted: true}
			for _, entry := range statement.Entries {
				piece.Serials = append(piece.Serials, entry.Serial)
			}
			visit(batch, piece)
			from++
		}
	}
	return nil
}

// keepers returns the members who should hold a piece of a batch: its signers,
// and for each signer that is absent, a stand-in from the rest. The first to
// stand in differs from batch to batch, which spreads the bytes.
func keepers(batch *api.Batch, members int, absent []int) []int {
	var keeping, others []int
	vacancies := 0
	for i := range members {
		member := (int(batch.Number)+i)%members + 1
		switch away := slices.Contains(absent, member); {
		case pieces.Signed(batch.Certificate, member):
			if keeping = append(keeping, member); away {
				vacancies++
			}
		case !away:
			others = append(others, member)
		}
	}
	return append(keeping, others[:min(vacancies, len(others))]...)
}

// isSound reads a piece, and checks it against its batch's root.
func (r *repairer) isSound(ctx context.Context, job *api.Job, seat int, batch *api.Batch, id piecestore.BatchID) bool {
	sound, size := false, 0
	r.store.Read(job.Id, id, func(piece []byte) {
		sound, size = pieces.Check(batch.Certificate.PiecesRoot, len(job.Drawn.Committee), seat, piece), len(piece)
	})
	r.reading.WaitN(ctx, size) // fails only with ctx, and then so does all that follows
	return sound
}

// rebuild has a gateway make a piece from those of the others.
func (r *repairer) rebuild(ctx context.Context, job *api.Job, seat int, batch *api.Batch, piece piecestore.Piece) (err error) {
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	gateways := r.links.homes()
	for len(gateways) == 0 && sleep.For(ctx, retryPause) == nil {
		gateways = r.links.homes()
	}
	request := &api.RebuildRequest{Job: job.Id, Batch: batch.Number, Seat: uint32(seat)}
	piece.Data, err = stream.AskAny(ctx, gateways, stream.Rebuild, request, func(reply []byte, _ error) bool {
		return pieces.Check(batch.Certificate.PiecesRoot, len(job.Drawn.Committee), seat, reply)
	})
	if err == nil {
		err = r.keep(job.Id, piece)
	}
	if err == nil {
		r.metrics.repaired.Inc()
	}
	return err
}
