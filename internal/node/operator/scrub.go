package operator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// parallelRebuilds is how many of one job's pieces are asked for at once.
	parallelRebuilds = 8
	// rebuildTimeout outlasts a gateway's own wait for silent members.
	rebuildTimeout = time.Minute
	batchesPerPage = 500
)

// A visitor is given an accepted batch, with a piece that lacks only its data.
type visitor func(*api.Batch, piecestore.Piece)

// scrub reads every piece that this operator should hold, rebuilds those that
// fail, and returns how many it could not. Pieces that are gone for good are
// no error: trying again soon would not help. If others will rely on the
// outcome, the batches must be proved.
func (r *repairer) scrub(ctx context.Context, job *api.Job, d duty, proved bool) (missing int, err error) {
	if d.final {
		r.store.Forget(job.Id)
	}
	accepted := make(map[piecestore.BatchID]bool)
	var failed atomic.Int64
	var rebuilds errgroup.Group
	rebuilds.SetLimit(parallelRebuilds)

	err = r.eachBatch(ctx, job, proved, func(batch *api.Batch, piece piecestore.Piece) {
		accepted[piece.Batch] = true
		if !d.covers(batch) || r.isSound(ctx, job.Id, d, batch, piece.Batch) {
			return
		}
		rebuilds.Go(func() error {
			err := r.rebuild(ctx, job.Id, d, batch, piece)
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
	missing = int(failed.Load())
	if missing > 0 && rebuildErr == nil {
		r.log.Error("too few members have pieces to rebuild some batches from", "job", job.Id, "batches", missing)
	}
	if err == nil && d.final && r.store.WorthPruning(job.Id, func(batch piecestore.BatchID) bool { return accepted[batch] }) {
		err = r.prune(ctx, job)
	}
	return missing, errors.Join(err, rebuildErr)
}

// prune drops the batches that were signed and never accepted.
func (r *repairer) prune(ctx context.Context, job *api.Job) error {
	accepted := make(map[piecestore.BatchID]bool)
	err := r.eachBatch(ctx, job, true, func(_ *api.Batch, piece piecestore.Piece) { accepted[piece.Batch] = true })
	if err != nil {
		return err
	}
	return r.store.Prune(job.Id, func(batch piecestore.BatchID) bool { return accepted[batch] })
}

// eachBatch visits a job's accepted batches. With proved set, the log has shown
// that the job is final and that these are all of them.
func (r *repairer) eachBatch(ctx context.Context, job *api.Job, proved bool, visit visitor) (err error) {
	count := job.Turnout.GetBatches()
	if proved {
		job, err = r.provedJob(ctx, job.Id)
		if job.GetFinal() == nil {
			return errors.Join(errors.New("the log does not show that the job has ended"), err)
		}
		count = job.Final.GetTurnout().GetBatches()
	}
	for next := uint32(0); next < count; {
		batches, err := r.page(ctx, job.Id, next, proved)
		if err != nil {
			return err
		}
		for _, batch := range batches {
			statement, err := records.Batch(job, batch.GetCertificate())
			if err != nil || batch.Number != next {
				return errors.Join(errors.New("the ledger lists a false batch"), err)
			}
			piece := piecestore.Piece{Batch: statement.ID(), Accepted: true}
			for _, entry := range statement.Entries {
				piece.Serials = append(piece.Serials, entry.Serial)
			}
			visit(batch, piece)
			next++
		}
	}
	return nil
}

// page returns at least one batch.
func (r *repairer) page(ctx context.Context, job uint64, from uint32, proved bool) ([]*api.Batch, error) {
	page, err := r.ledger.ListBatches(ctx, &api.ListBatchesRequest{Job: job, From: from, Limit: batchesPerPage, WithProof: proved})
	if err != nil {
		return nil, err
	}
	batches := page.Batches
	if proved {
		events, err := r.network.Events(page.Proof)
		if err != nil {
			return nil, err
		}
		batches = nil
		for _, event := range events {
			if event.GetJob() == job && event.GetBatch() != nil {
				batches = append(batches, event.GetBatch())
			}
		}
	}
	if len(batches) == 0 {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger lists only %d of the job's batches", from)
	}
	return batches, nil
}

// isSound reads a piece, and checks it against its batch's root.
func (r *repairer) isSound(ctx context.Context, job uint64, d duty, batch *api.Batch, id piecestore.BatchID) bool {
	sound, size := false, 0
	r.store.Read(job, id, func(piece []byte) {
		sound, size = pieces.Check(batch.Certificate.PiecesRoot, d.members, d.seat, piece), len(piece)
	})
	r.reading.WaitN(ctx, size) // fails only with ctx, and then so does all that follows
	return sound
}

// rebuild has a gateway make a piece from those of the others.
func (r *repairer) rebuild(ctx context.Context, job uint64, d duty, batch *api.Batch, piece piecestore.Piece) (err error) {
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	gateways := r.links.homes()
	for len(gateways) == 0 && sleep.For(ctx, retryPause) == nil {
		gateways = r.links.homes()
	}
	request := &api.RebuildRequest{Job: job, Batch: batch.Number, Seat: uint32(d.seat)}
	piece.Data, err = stream.AskAny(ctx, gateways, stream.Rebuild, request, func(reply []byte, _ error) bool {
		return pieces.Check(batch.Certificate.PiecesRoot, d.members, d.seat, reply)
	})
	if err == nil {
		err = r.keep(job, piece)
	}
	if err == nil {
		r.metrics.repaired.Inc()
	}
	return err
}
