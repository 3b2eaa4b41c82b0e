package organiser

import (
	"context"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// Replace revokes a voter's link on the ledger, unless it has voted. Only then does it
// make a new one, for this address. If the answer is lost, [Desk.Run] finishes it.
func (d *Desk) Replace(ctx context.Context, id string, voter uint32, email string) error {
	if d.hasStandingRoll(id) {
		email = strings.TrimSpace(email)
		return d.AmendMember(ctx, id, voter, &Renewal{Email: email, DropsEmail: email == ""})
	}
	return d.issue(ctx, id, "The link is not replaced yet", func(c census) (*Issuing, error) {
		place := slices.IndexFunc(c.voters, func(v Voter) bool { return v.ID == voter })
		if place < 0 {
			return nil, errNoSuchVoter
		}
		return c.planReplacement(c.voters[place].Serial, email, nil)
	})
}

// planReplacement gives the holder of a number a new link, at this address. In version 2 that moves them to a spare number, and first is as in an [Addition].
func (c census) planReplacement(old uint32, email string, first *uint32) (*Issuing, error) {
	if err := c.checkOpen(); err != nil {
		return nil, err
	}
	if old >= c.next() {
		return nil, RollError{Obstacle: NumberUnused, Number: old}
	}
	if c.keepsNumbers() {
		return c.planRenewal(old, email)
	}
	serial, err := c.firstNumber(first)
	if err != nil {
		return nil, err
	}
	if c.isCounted() && c.isRevoked(old) && slices.Contains(c.Revoking, old) {
		// The network has counted this replacement already, so it is planned as things stood before that.
		before := *c.Poll
		before.Revocations = without(c.Revocations, old)
		c.Poll, c.public.Revoked = &before, c.public.Revoked-1
		serial = c.next()
	}
	holder, isHeld := c.holder(old)
	_, isTaken := c.holder(serial)
	switch {
	case first != nil && c.isCounted():
		return nil, RollError{Obstacle: FirstNotWanted}
	case isTaken, slices.Contains(c.retired(), serial):
		return nil, RollError{Obstacle: NumberTaken, Number: serial}
	case !isHeld && slices.Contains(c.retired(), old):
		return nil, RollError{Obstacle: NumberRetired, Number: old}
	case !isHeld:
		return nil, RollError{Obstacle: HolderUnknown, Number: old}
	case serial >= c.job.Spec().GetMaxVoters():
		return nil, RollError{Obstacle: NoSpareNumber}
	}
	moved, err := c.readdress(holder, email)
	return &Issuing{First: serial, Voters: roll.Roll{moved}, Replaces: &old}, err
}

// readdress holds a new address to the rules of a roll.
func (c census) readdress(holder Voter, email string) (_ roll.Voter, err error) {
	if email == holder.Email {
		return holder.Voter, nil
	}
	moved := holder
	moved.Email = email
	moved.Voter, err = checked(moved.Voter)
	if err != nil || moved.Key() == holder.Key() {
		return moved.Voter, err
	}
	if c.checkNotListed(slices.Values([]Voter{moved}), c.Reached) != nil {
		return moved.Voter, RollError{Obstacle: AddressTaken, Voter: moved.Voter}
	}
	return moved.Voter, c.checkWhole() // the new address may have a link that the store does not know of
}

func without(serials []uint32, serial uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(serials), func(other uint32) bool { return other == serial })
}
