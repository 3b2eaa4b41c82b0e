package organiser

import (
	"cmp"
	"context"
	"database/sql"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A store that is behind the network is told what it has missed, on the organiser's word. Those members keep
// the links that they have. It makes none for them, since it cannot tell which number is whose.

// Recall says who is one of the voters that the desk does not know of.
func (d *Desk) Recall(ctx context.Context, id string, v roll.Voter) error {
	v, err := checked(v)
	if err != nil {
		return err
	}
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return d.takeCensus(ctx, id, func(_ *sql.Tx, c census) error {
		return cmp.Or(c.need(Voting), c.recall(roll.Roll{v}), c.checkGroups(roll.Roll{v}))
	})
}

// RecallReplacement says where the new link of an [Untold] number went. The address
// is empty if it did not change, or if there was no new link.
func (d *Desk) RecallReplacement(id string, number uint32, email string) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	return d.changeIn(Voting, id, func(tx *sql.Tx, p *Poll) error {
		voters, err := p.holders(tx, "")
		if err != nil {
			return err
		}
		return d.census(p, voters, d.bestRoll(p)).recallReplacement(tx, number, email)
	})
}

func (c census) recall(voters roll.Roll) error {
	hasOtherList := c.unlisted() == 0 && c.hasOtherList() // and nothing says by how many it differs
	if len(c.voters)+len(c.Recalled) == 0 && !hasOtherList {
		return RollError{Obstacle: NoRoll}
	}
	if err := c.checkTold(); err != nil { // or a voter with a new address could be taken for one who was added
		return err
	}
	if unlisted := c.unlisted(); len(voters) > unlisted && !hasOtherList {
		return RollError{Obstacle: TooManyRecalled, Count: uint64(unlisted)}
	}
	if err := cmp.Or(c.checkNotListed(numbered(voters, c.next(), nil), nil), c.checkRoom(voters)); err != nil {
		return err
	}
	for _, v := range voters {
		spelt, _, _ := v.In(c.job.Spec())
		c.Recalled = append(c.Recalled, spelt)
	}
	c.vouch()
	return nil
}

func (c census) recallReplacement(tx *sql.Tx, number uint32, email string) error {
	if email != "" {
		moved, err := checked(roll.Voter{Email: email, Weight: 1})
		if err != nil {
			return err
		}
		email = moved.Email
	}
	if !slices.ContainsFunc(c.untold(), func(u Untold) bool { return u.Number == number }) {
		return RollError{Obstacle: NothingToRecall, Number: number}
	}
	if l := &c.Ledger; c.keepsNumbers() {
		l.Told = withEntry(l.Told, number, l.Generations[number])
		c.vouch()
	} else {
		c.Told, c.Revoking = append(c.Told, number), without(c.Revoking, number)
	}
	if holder, isHeld := c.holder(number); isHeld {
		_, err := tx.Exec("UPDATE members SET email = ? WHERE roll = ? AND id = ?", cmp.Or(email, holder.Email), c.rollID, holder.ID)
		return cmp.Or(err, c.takeUpLinks(tx, c.registrar))
	}
	if email != "" {
		c.Reached = append(c.Reached, email)
	}
	return nil
}
