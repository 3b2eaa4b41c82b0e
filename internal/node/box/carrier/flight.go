package carrier

// A batch's way: to Q boxes, and then to the ledger.

import (
	"context"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// longestSilence bounds each half of a flight that has stopped moving. By then a box has given up, and a word has lapsed.
const longestSilence = intake.HeldLife

// fly gives each parcel one outcome. A batch with none is for results.
func (c *Carrier) fly(ctx context.Context, batch []*parcel) {
	if len(batch) > 0 {
		c.cfg.Metrics.batches.Observe(float64(len(batch)))
	}
	c.dispatch(ctx, batch)
}

func isDealings(batch []*parcel) bool {
	return len(batch) > 0 && batch[0].Named.Kind == api.Worked_KIND_DEALING
}

func (c *Carrier) dispatch(ctx context.Context, batch []*parcel) {
	if !isDealings(batch) {
		c.rounds.expect()
	}
	gathered, err := c.freshWords(ctx, batch)
	if err == nil {
		c.submit(ctx, batch, gathered.quorum())
		return
	}
	c.cfg.Log.Debug("too few boxes signed for some work", "pieces", len(batch), "error", err)
	if !isDealings(batch) {
		c.rounds.abandon()
	}
	// If boxes objected to part of the batch, each part goes on by itself.
	if groups := gathered.regroup(batch); len(groups) > 1 {
		var parts sync.WaitGroup
		for _, group := range groups {
			parts.Go(func() { c.dispatch(ctx, group) })
		}
		parts.Wait()
		return
	}
	for i, p := range batch {
		p.landed <- outcome{err: err, heldBy: p.heldBy, suspect: gathered.objectors[i] != 0}
	}
}

func (c *Carrier) submit(ctx context.Context, batch []*parcel, words []*api.WorkWord) {
	work, try := &api.Work{Shard: c.cfg.Shard, Pieces: namesOf(batch), Words: words}, 0
	request := &api.SubmitWorkRequest{Work: work}
	for _, p := range batch {
		p.progress.reach(api.CarryResponse_STEP_STORED)
		if try = max(try, p.answers); p.Named.Lasting {
			request.Lasting = p.Attachment
		}
	}
	if !isDealings(batch) {
		work.Publishes = c.rounds.depart(batch)
		c.cfg.Metrics.results.Add(float64(len(work.Publishes)))
	}
	if len(work.Pieces)+len(work.Publishes) == 0 {
		return
	}
	var verdicts []api.Reason
	var err error
	if request.Lasting != nil {
		verdicts, err = c.sendLasting(ctx, batch[0], request, try) // which comes alone
	} else {
		verdicts, err = c.send(ctx, request, try)
	}
	for i, p := range batch {
		if err != nil {
			p.landed <- outcome{err: err, heldBy: p.heldBy, suspect: spoils(err)}
		} else {
			p.landed <- outcome{verdict: verdicts[i], heldBy: p.heldBy}
		}
	}
}

// spoils reports whether the refusal of a whole command may be one piece's doing.
func spoils(err error) bool {
	reason := api.ReasonOf(err)
	return !reason.Retryable() && reason != api.Reason_REASON_EXPIRED
}

func (c *Carrier) send(ctx context.Context, request *api.SubmitWorkRequest, try int) ([]api.Reason, error) {
	ctx, cancel := hedge.WhileMoving(ctx, longestSilence)
	defer cancel()
	verdicts, err := c.cfg.Ledger.SendWork(ctx, request, try)
	if err != nil {
		c.cfg.Log.Debug("the ledger did not take some work", "pieces", len(request.Work.Pieces), "error", err)
	}
	return verdicts, err
}

// showService sends the ledger fresh words for no piece.
func (c *Carrier) showService(ctx context.Context) error {
	ctx, cancel := c.during(ctx, intake.HeldLife)
	defer cancel()
	gathered, err := c.gatherWords(ctx, nil, nil)
	if err == nil {
		_, err = c.send(ctx, &api.SubmitWorkRequest{Work: &api.Work{Shard: c.cfg.Shard, Words: gathered.quorum()}}, 0)
	}
	return err
}

func namesOf(batch []*parcel) []*api.Work_Piece {
	names := make([]*api.Work_Piece, len(batch))
	for i, p := range batch {
		names[i] = p.Work
	}
	return names
}
