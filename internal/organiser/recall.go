package organiser

import (
	"cmp"
	"context"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// Recall says who is one of the voters that the desk does not know of.
func (d *Desk) Recall(ctx context.Context, id string, v roll.Voter) error {
	v, err := rollchange.Checked(v)
	if err != nil {
		return err
	}
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return d.takeCensus(ctx, id, func(_ *store.Tables, p *Poll, c rollchange.Census) error {
		return cmp.Or(p.Need(Voting), c.Recall(roll.Roll{v}), c.CheckGroups(v))
	})
}

// RecallReplacement says where the new link of a [rollchange.Untold] number went. The address
// is empty if it did not change, or if there was no new link.
func (d *Desk) RecallReplacement(id string, number uint32, email string) error {
	if err := d.by.Need(staff.Run); err != nil {
		return err
	}
	d.acting.Lock()
	defer d.acting.Unlock()
	return d.db.ChangeIn(Voting, id, func(tx *store.Tables, p *Poll) error {
		c, err := d.census(tx, p, d.bestRoll(p))
		if err != nil {
			return err
		}
		var counts actions.Counts
		if email != "" { // the next message takes the link there, whatever the other copy did
			counts.SentElsewhere = 1
		}
		told := fmt.Sprintf("voter number %d, to %s", number, cmp.Or(email, "the same address"))
		return cmp.Or(recallReplacement(tx, p, c, number, email), d.log(tx, p, "said where another copy sent a new link", counts, told))
	})
}

func recallReplacement(tx *store.Tables, p *Poll, c rollchange.Census, number uint32, email string) error {
	holder, err := c.RecallReplacement(number, email)
	if holder == nil {
		return err
	}
	return cmp.Or(tx.Members.Correct(p, *holder), takeUpLinks(tx, p, c.Registrar))
}
