package organiser

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// readRows marks who has voted in a poll whose ballots go to boxes, and reports whether it has now marked so many.
func (d *Desk) readRows(ctx context.Context, c *client.Client, p *Poll, job *api.Job) (hasAll bool, err error) {
	// Until the seal the turnout is one gateway's word, and so is no reason to stop reading.
	voters, isProved := job.GetTurnout().GetBallots(), job.GetStage() > api.Stage_STAGE_VOTING
	for from, marked := p.NextLeaf, p.Marked; marked < voters || !isProved; {
		page, err := c.VotedSince(ctx, p.Number, from)
		next := page.Next
		switch {
		case err != nil:
			return false, err
		case next == from && marked >= voters:
			return true, nil
		case next == p.NextLeaf:
			// Nothing is new, and yet some are missing. A gateway may have left rows out of an earlier page.
			next = 0
		case next == from:
			return false, nil // the rest are yet to be cosigned
		}
		err = d.db.Change(p.ID, func(tx *store.Tables, p *Poll) error {
			if err := tx.Turnout.Add(p.ID, page.Serials); err != nil {
				return err
			}
			marked, err = tx.Turnout.Count(p.ID)
			p.NextLeaf, p.Marked = next, marked
			if next == 0 { // the missing votes of a carried poll may be in its batches
				p.Batches = 0
			}
			return err
		})
		if from = next; err != nil || next == 0 || (!page.More && marked >= voters) {
			return marked >= voters, err
		}
	}
	return true, nil
}
