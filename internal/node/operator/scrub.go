package operator

import (
	"context"
	"errors"
	"slices"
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
	// rebuildTimeout comes on top of a gateway's own wait for the members, and the piece's way back.
	rebuildTimeout = time.Minute
	// batchesPerPage keeps the largest batches, with their proofs, well within one message.
	batchesPerPage = 250
	// A replica has listingPatience, and some more for each batch, to give all the pages of a list.
	// Until a check has ended, the next replica does not get its turn.
	listingPatience, patiencePerBatch = 5 * time.Minute, 10 * time.Millisecond
)

// A visitor is given an accepted batch, with a piece that lacks only its data.
type visitor func(*api.Batch, piecestore.Piece)

// scrub reads every piece that this operator should hold, rebuilds those that
// fail, and notes in found what it could not. If a leaver awaits the outcome, the
// log must prove that these are all of the job's batches.
func (r *repairer) scrub(ctx context.Context, job *api.Job, found *findings, awaited bool) error {
	d := found.duty
	if d.final {
		r.store.Forget(job.Id)
	}
	sound, lacking, err := r.inspect(ctx, job, d)
	if err != nil {
		return err
	}
	switch {
	case awaited:
		err = r.mend(ctx, job, found, provedWhole, sound)
	case lacking:
		err = r.mend(ctx, job, found, provedEach, sound)
	}
	listed := func(batch piecestore.BatchID) bool {
		_, ok := sound[batch]
		return ok
	}
	// While a piece is missing, what looks like waste may be that piece, misread.
	if err == nil && found.missing == 0 && d.final && r.store.WorthPruning(job.Id, listed) {
		err = r.prune(ctx, job)
	}
	return err
}

// inspect says of each batch that one replica lists whether its piece is wanted and sound, and
// whether any may be lacking. The list must bear the duty out. So a replica can hide a batch
// only by telling another duty than the next will, and that brings another scrub.
func (r *repairer) inspect(ctx context.Context, job *api.Job, d duty) (sound map[piecestore.BatchID]bool, lacking bool, err error) {
	sound = make(map[piecestore.BatchID]bool)
	signed := uint32(0)
	err = r.eachBatch(ctx, job, hearsay, func(batch *api.Batch, piece piecestore.Piece) {
		_, repeated := sound[piece.Batch]
		wanted := d.covers(batch)
		sound[piece.Batch] = wanted && r.isSound(ctx, job.Id, d, batch, piece.Batch)
		lacking = lacking || repeated || (wanted && !sound[piece.Batch])
		if pieces.Signed(batch.Certificate, d.seat) {
			signed++
		}
	})
	return sound, lacking || signed < d.signed, err
}

// mend rebuilds the pieces that are not sound, for a seat and batches that are more than one
// replica's word. Pieces that are said to be gone are missing, but no error: another replica would not help.
func (r *repairer) mend(ctx context.Context, job *api.Job, found *findings, list listing, sound map[piecestore.BatchID]bool) error {
	d := found.duty
	if err := r.confirmSeat(ctx, job.Id, d.seat); err != nil {
		return err
	}
	var unfetched stuckBatches
	var failed atomic.Int64
	var rebuilds errgroup.Group
	rebuilds.SetLimit(parallelRebuilds)
	err := r.eachBatch(ctx, job, list, func(batch *api.Batch, piece piecestore.Piece) {
		if sound[piece.Batch] || !d.covers(batch) || r.isSound(ctx, job.Id, d, batch, piece.Batch) {
			return
		}
		if !found.lostSome && pieces.Signed(batch.Certificate, d.seat) {
			found.lostSome = true
			r.noteLoss(job.Id, *found) // before the piece is back, and nothing shows the loss
		}
		rebuilds.Go(func() error {
			err := r.rebuild(ctx, job.Id, d, batch, piece, &unfetched)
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
	found.missing, found.stuck = int(failed.Load()), unfetched.batches
	if found.missing > 0 && rebuildErr == nil {
		r.log.Error("too few members have pieces to rebuild some batches from", "job", job.Id, "batches", found.missing)
	}
	return errors.Join(err, rebuildErr)
}

// prune drops the batches that were signed and never accepted.
func (r *repairer) prune(ctx context.Context, job *api.Job) error {
	accepted := make(map[piecestore.BatchID]bool)
	err := r.eachBatch(ctx, job, provedWhole, func(_ *api.Batch, piece piecestore.Piece) { accepted[piece.Batch] = true })
	if err != nil {
		return err
	}
	return r.store.Prune(job.Id, func(batch piecestore.BatchID) bool { return accepted[batch] })
}

// A listing says how much the log must prove of a list of batches.
type listing int

const (
	hearsay     listing = iota // nothing
	provedEach                 // that each was accepted
	provedWhole                // also that the job is final, and that these are all of them
)

// eachBatch visits a job's accepted batches.
func (r *repairer) eachBatch(ctx context.Context, job *api.Job, list listing, visit visitor) error {
	return r.eachBatchFrom(ctx, job, list, 0, visit)
}

func (r *repairer) eachBatchFrom(ctx context.Context, job *api.Job, list listing, first uint32, visit visitor) error {
	job, count, err := r.countBatches(ctx, job, list)
	if err != nil {
		return err
	}
	patience := listingPatience + time.Duration(count)*patiencePerBatch
	for next := first; next < count; {
		if patience < 0 {
			return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger is too slow to list the job's batches")
		}
		asked := time.Now()
		batches, err := r.page(ctx, job.Id, next, list != hearsay)
		if err != nil {
			return err
		}
		patience -= time.Since(asked)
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

// countBatches returns the record that a list is to be read by, and the list's length.
func (r *repairer) countBatches(ctx context.Context, heard *api.Job, list listing) (job *api.Job, count uint32, err error) {
	count = heard.Turnout.GetBatches()
	if list == hearsay && count <= batchesPerPage {
		return heard, count, nil
	}
	job, err = r.provedJob(ctx, heard.Id)
	switch {
	case err != nil:
		return nil, 0, err
	case count > job.Spec().GetMaxVoters():
		return nil, 0, errors.New("a replica says that this job has more batches than voters")
	case list != provedWhole:
		return job, count, nil
	case job.Final == nil:
		return nil, 0, errors.New("the log does not show that the job has ended")
	}
	return job, job.Final.GetTurnout().GetBatches(), nil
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
		sound, size = d.isPieceOf(batch, piece), len(piece)
	})
	r.reading.WaitN(ctx, size) // fails only with ctx, and then so does all that follows
	return sound
}

// rebuild makes a seat's piece the one that is served for its batch.
func (r *repairer) rebuild(ctx context.Context, job uint64, d duty, batch *api.Batch, piece piecestore.Piece, stuck *stuckBatches) (err error) {
	earlier := r.store.Earlier(job, piece.Batch)
	if i := slices.IndexFunc(earlier, func(data []byte) bool { return d.isPieceOf(batch, data) }); i >= 0 {
		piece.Data = earlier[i]
	} else {
		piece.Data, err = r.askGateways(ctx, job, d, batch)
	}
	if err != nil {
		stuck.add(batch)
		return err
	}
	if err := r.keep(job, piece); err != nil {
		return err
	}
	r.metrics.repaired.Inc()
	return nil
}

func (d duty) isPieceOf(batch *api.Batch, data []byte) bool {
	return pieces.Check(batch.Certificate.PiecesRoot, d.members, d.seat, data)
}

// askGateways has a gateway make a piece from those of the others.
func (r *repairer) askGateways(ctx context.Context, job uint64, d duty, batch *api.Batch) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout+2*pieces.Patience(len(batch.Certificate.Entries), 1))
	defer cancel()
	gateways := r.links.homes()
	for len(gateways) == 0 && sleep.For(ctx, retryPause) == nil {
		gateways = r.links.homes()
	}
	request := &api.RebuildRequest{Job: job, Batch: batch.Number, Seat: uint32(d.seat)}
	return stream.AskAny(ctx, gateways, stream.Rebuild, request, func(reply []byte, _ error) bool { return d.isPieceOf(batch, reply) })
}
