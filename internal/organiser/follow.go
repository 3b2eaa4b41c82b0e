package organiser

import (
	"bytes"
	"cmp"
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// tend brings a poll up to date, and does what is due in it.
func (d *Desk) tend(ctx context.Context, p *Poll) {
	if p.Stage() == Draft || p.IsOver() {
		return
	}
	err := d.endLapsedProxies(ctx, p)
	if err == nil && d.isRollAtRest(p) {
		return
	}
	err = cmp.Or(err, d.catchUp(ctx, p.ID))
	if ctx.Err() == nil {
		d.db.Set(p.ID, func(p *Poll) { p.Trouble = Explain(err) })
	}
}

// isRollAtRest spares the network a look at each standing roll every few seconds, for years.
func (d *Desk) isRollAtRest(p *Poll) bool {
	return p.IsRoll && p.Standing.Amendment == nil && p.Trouble == "" && d.refreshed.within(p.ID, freshFor)
}

func (d *Desk) catchUp(ctx context.Context, id string) error {
	unfinished := d.finishWrites(ctx, id) // which must not hold up the rest
	if err := d.Refresh(ctx, id); err != nil {
		return cmp.Or(unfinished, err)
	}
	if err := cmp.Or(d.Outbox.QueueWhatIsDue(id), d.keepGateways()); err != nil {
		return err
	}
	return cmp.Or(unfinished, d.enlarge(ctx, id))
}

// finishWrites completes a launch, an addition or a replacement that was cut short.
func (d *Desk) finishWrites(ctx context.Context, id string) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.settleLaunch(ctx, id); err != nil {
		return err
	}
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return err
	}
	// One that has a file of passes to write is for its command to finish.
	if (p.IsRoll && p.IsBeingAmended() && p.Standing.Amendment.File == "") || (p.Issuing != nil && p.Issuing.File == "") {
		_, err = d.settleChange(ctx, id, context.WithCancel)
	}
	return err
}

// noteRecord keeps the network's record of a poll.
func (d *Desk) noteRecord(id string, job *api.Job) error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	return d.db.Change(id, func(_ *store.Tables, p *Poll) error {
		if err := d.checkSamePoll(p, job); err != nil {
			return err
		}
		if cmp.Or(cmp.Compare(job.GetStage(), p.Job.GetStage()), cmp.Compare(len(job.GetMoves()), len(p.Job.GetMoves()))) < 0 { // from a gateway that is behind
			return nil
		}
		if p.IsRoll { // whose record has just been made from the settings
			p.SitesAsOf = c.ListingNumber()
		}
		return p.SetJob(job)
	})
}

// Refresh fetches a launched poll's record, and marks who has voted.
func (d *Desk) Refresh(ctx context.Context, id string) error {
	ctx, cancel := client.WithStallTimeout(ctx, patience) // one page of batches can have megabytes
	defer cancel()
	p, err := d.db.Polls.Get(id)
	if err != nil || p.Number == 0 {
		return err
	}
	if p.IsElection {
		return d.refreshElection(id)
	}
	c, err := d.connect()
	if err != nil {
		return err
	}
	if p.IsRoll {
		return d.refreshRoll(ctx, c, p)
	}
	job, refusal := c.Job(ctx, p.Number)
	if api.ReasonOf(refusal) == api.Reason_REASON_NOT_FOUND {
		c.Era(ctx) // if this fails, the refusal stands
	}
	if p, err = d.forgetLost(c, p); err != nil || (p.IsLost() && api.ReasonOf(refusal) == api.Reason_REASON_NOT_FOUND) {
		return err
	} else if refusal != nil {
		return refusal
	}
	if err := d.noteRecord(id, job); err != nil {
		return err
	}
	if err := d.noteSites(ctx, c, p); err != nil {
		return err
	}
	err = d.readVoters(ctx, c, p, job)
	if api.ReasonOf(err) == api.Reason_REASON_GONE && client.Outlived(c.Genesis(), job) {
		return nil
	}
	return err
}

// readVoters learns who has voted, and whose link was replaced. The log may keep that long after the retention.
func (d *Desk) readVoters(ctx context.Context, c *client.Client, p *Poll, job *api.Job) (err error) {
	id := p.ID
	for from := p.Batches; from < job.GetTurnout().GetBatches(); {
		page, err := c.Voted(ctx, p.Number, from)
		if err != nil || page.Next == from {
			return err
		}
		if err := d.markVoted(id, from, page); err != nil {
			return err
		}
		from = page.Next
	}
	hasAll := true
	if job.Boxed() {
		hasAll, err = d.readRows(ctx, c, p, job)
	}
	switch {
	case err != nil:
	case job.Spec().GetVersion() == 0:
		err = d.readRevoked(ctx, c, id, job.GetRoll().GetRevoked(), false)
	case p.Standing != nil && job.GetRoll().GetRevision() < p.Ledger.Revision: // the record stopped following at the close
	case job.GetRoll().GetRevision() != p.Ledger.Revision:
		err = d.readLedgerRoll(ctx, c, p)
	}
	if err == nil && hasAll {
		d.refreshed.note(id)
	}
	return err
}

// checkSamePoll goes by the registrar, since a reset with loss gives numbers out again.
// The command line's polls can share one, so it goes by the closing time of the request too.
func (d *Desk) checkSamePoll(p *Poll, job *api.Job) error {
	if !bytes.Equal(job.Spec().GetRegistrar(), keyfile.Public(d.registrar(p))) {
		return problemf("The network's poll %d does not take links that are made with this key.", p.Number)
	}
	if known := p.Job.Spec(); known != nil && known.GetClosesMs() != job.Spec().GetClosesMs() {
		return problemf("The network's poll %d is now another, as can be after a reset. The links of the earlier one may count in it, so cancel it and use a new key.", p.Number)
	}
	return nil
}

func (d *Desk) markVoted(id string, from uint32, page client.VotedPage) error {
	return d.db.Change(id, func(tx *store.Tables, p *Poll) error {
		if p.Batches == from {
			p.Batches = page.Next
		}
		return tx.Turnout.Add(id, page.Serials)
	})
}

// enlarge tells the network of voters whom version 2.0 added, and had yet to tell it of.
func (d *Desk) enlarge(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p, err := d.db.Polls.Get(id)
	if err != nil || p.Stage() != Voting || p.Standing != nil {
		return err
	}
	voters, err := d.db.Members.Count(p)
	if err != nil || voters <= p.Job.RollSize() {
		return err
	}
	c, err := d.connect()
	if err != nil {
		return err
	}
	err = organising.New(c).Enlarge(ctx, d.registrar(p), p.Number, voters)
	if api.ReasonOf(err) == api.Reason_REASON_TOO_LATE {
		return nil
	}
	return err
}

// AwaitTurnout returns once it is newly known who has voted, without which no reminder goes. If ctx ends first, it says why.
func (d *Desk) AwaitTurnout(ctx context.Context, id string) error {
	var last error
	for !d.refreshed.within(id, 2*pace) {
		if ctx.Err() != nil {
			return cmp.Or(last, context.Cause(ctx))
		}
		last = d.Refresh(ctx, id)
		rest(ctx, pace/4)
	}
	return nil
}
