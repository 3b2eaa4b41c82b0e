package organiser

import (
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// lookForResetEvery is how often a desk asks, since one whose polls are all over has no other reason to.
const lookForResetEvery = time.Minute

// lookForReset has the client learn of a reset, and takes from each poll what that has lost.
func (d *Desk) lookForReset(ctx context.Context) {
	polls, _ := d.db.Polls.All()
	if !slices.ContainsFunc(polls, (*Poll).IsOver) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if c, err := d.connect(); err == nil {
		c.Era(ctx) // whatever fails here is tried again at the next look
		for _, p := range polls {
			d.forgetLost(c, p)
		}
	}
}

// forgetLostAgain is for after a restore, whose polls may be from before a reset that the desk's earlier client knew of. That may be nil.
func (d *Desk) forgetLostAgain(earlier *client.Client) {
	c, err := d.connect()
	if earlier == nil || err != nil || c.Genesis().ID() != earlier.Genesis().ID() {
		return
	}
	polls, _ := d.db.Polls.All() // whatever fails here is tried again at the next look
	for _, p := range polls {
		d.forgetLost(earlier, p)
	}
}

// checkNotLost asks the network now, since the desk may have been shut, or restored, since it last looked for a reset.
func (d *Desk) checkNotLost(ctx context.Context, c *client.Client, rows []*Poll) error {
	_, err := c.Era(ctx)
	for _, p := range rows {
		if p == nil || err != nil {
			continue
		}
		now, failure := d.forgetLost(c, p)
		if err = failure; err == nil && now.IsLost() && now.Trouble != "" {
			err = Problem("The network was reset, and what became of this result is still being checked. Try again in a moment.")
		}
	}
	return err
}

// forgetLost returns a poll as it stands after the last reset that a client knows of. Unless the
// log has kept the poll's end, the reset has failed it, and who had voted must be read again.
func (d *Desk) forgetLost(c *client.Client, p *Poll) (*Poll, error) {
	reset := c.LastReset()
	if reset.IsZero() || p.Number == 0 || p.IsElection || p.ResetMs >= reset.UnixMilli() || p.Number > uint64(reset.UnixMilli()) {
		return p, nil
	}
	d.refreshed.forget(p.ID)
	err := d.db.Change(p.ID, func(tx *store.Tables, p *Poll) error {
		p.Released = false // the release came after the end, and is looked for again
		if p.ResetMs = reset.UnixMilli(); c.KeepsEnd(p.Job) {
			return nil
		}
		p.Batches, p.NextLeaf, p.Marked, p.HasResult = 0, 0, 0, false
		if p.PartOf != "" { // whose election needs the archive of its new end. The old file stays in the folder
			p.Archive = Archive{}
		}
		p.Trouble = "The network was reset. Checking what became of this poll."
		if err := tx.Turnout.Clear(p.ID); err != nil {
			return err
		}
		return p.SetJob(&api.Job{
			Id: p.Number, Stage: api.Stage_STAGE_FAILED, Requested: p.Job.Requested,
			Final: &api.Final{TimeMs: p.ResetMs, Failure: api.Failure_FAILURE_LEDGER_RESET},
		})
	})
	if err != nil {
		return nil, err
	}
	return d.db.Polls.Get(p.ID)
}
