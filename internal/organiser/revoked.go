package organiser

import (
	"cmp"
	"context"
	"database/sql"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A replacement adds nobody to the roll, but it can take a voter to another address. A desk that missed one
// would take that address for a newcomer's. So it must be able to account for each number that the log has revoked.

const (
	errUntold = Problem("Links have been replaced that this console does not know of, as after a restore or an upgrade, so it cannot tell who has a link already. " +
		"Restore a later backup, or open “Add a voter” again and say where the new links went.")
	errRevoked = Problem("This link has been revoked, and only the copy that replaced it has the new one.")
)

// An Untold is a revoked voter number whose new link, if there is one, another copy of the desk has made.
type Untold struct {
	Number uint32 `json:"number"`
	// Holder is empty if the number itself was given out by that copy.
	Holder string `json:"holder,omitempty"`
}

// readRevoked brings a poll's revoked numbers up to a count. If that is sure, it fails unless it can.
func (d *Desk) readRevoked(ctx context.Context, c *client.Client, id string, count uint32, sure bool) error {
	p, err := getPoll(d.db, id)
	if err != nil || p.hasClosed() {
		return err
	}
	// A reset can lose revocations. None is forgotten on one gateway's word, and no refresh waits long for a second.
	if len(p.Revocations) > int(count) && !sure {
		brief, cancel := context.WithTimeout(ctx, patience/4)
		defer cancel()
		public, err := c.Roll(brief, p.Number)
		if err != nil {
			return nil
		}
		count, sure = public.Revoked, true
	}
	if len(p.Revocations) == int(count) {
		if !sure {
			return nil
		}
		standing, err := c.RevokedAmong(ctx, p.Number, p.Revocations, 0) // others may have taken the place of lost ones
		if err != nil || slices.Equal(standing, p.Revocations) {
			return err
		}
	}
	voted, err := list(d.db, func(serial *uint32) []any { return []any{serial} }, "SELECT serial FROM voters WHERE poll = ? AND voted ORDER BY serial", id)
	if err != nil {
		return err
	}
	var others []uint32
	for serial := range p.job.Spec().GetMaxVoters() {
		if _, found := slices.BinarySearch(voted, serial); !found {
			others = append(others, serial)
		}
	}
	if !sure {
		count = 0
	}
	revoked, err := c.RevokedAmong(ctx, p.Number, others, count)
	if err != nil {
		return err
	}
	isLost := func(serial uint32) bool { return sure && p.isRevoked(serial) && !slices.Contains(revoked, serial) }
	return d.set(id, func(now *Poll) { now.Revocations = union(slices.DeleteFunc(now.Revocations, isLost), revoked) })
}

func union(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (p *Poll) isRevoked(serial uint32) bool {
	_, found := slices.BinarySearch(p.Revocations, serial)
	return found
}

// untold returns the revoked numbers that the desk cannot account for.
func (p *Poll) untold(voters []Voter, public client.Roll) (all []Untold) {
	known, holders := slices.Concat(p.Replaced, p.Told), map[uint32]string{}
	if p.Replacing != nil {
		known = append(known, p.Replacing.From)
	}
	// Version 2.0 kept no list. But only this desk can have moved an added voter from the number that
	// is their id, or left a number of the first roll with no holder.
	firstRoll := p.job.Spec().GetRollSize()
	for _, v := range voters {
		if v.ID >= firstRoll && v.Serial != v.ID {
			known = append(known, v.ID)
		}
		if p.isRevoked(v.Serial) {
			holders[v.Serial] = v.Label()
		}
	}
	// A desk that has every live link has missed nothing, whoever had a revoked number in between.
	hasAll := len(voters) == int(public.Size) && len(holders) == 0
	if hasAll {
		return nil
	}
	slices.Sort(known)
	for _, serial := range p.Revocations {
		holder, held := holders[serial]
		if _, found := slices.BinarySearch(known, serial); !found && (held || serial >= firstRoll) {
			all = append(all, Untold{serial, holder})
		}
	}
	return all
}

// checkWhole refuses a desk that cannot tell who has a link already.
func (p *Poll) checkWhole(voters []Voter, public client.Roll) error {
	switch {
	case len(p.untold(voters, public)) > 0:
		return errUntold
	case p.unlisted(voters, public) > 0:
		return errUnlisted
	}
	return nil
}

// checkNotReached refuses an address to which another copy has sent a new link.
func (p *Poll) checkNotReached(v roll.Voter) error {
	if slices.ContainsFunc(p.Reached, func(address string) bool { return roll.Voter{Email: address}.Key() == v.Key() }) {
		return problemf("%s is a voter already, and has a link from another copy of this console.", v.Label())
	}
	return nil
}

// RecallReplacement takes the organiser's word for where the new link of an [Untold] number went. The address
// is empty if it did not change, or if there was no new link. Like [Desk.Recall], it makes none.
func (d *Desk) RecallReplacement(id string, number uint32, email string) error {
	if email != "" {
		checked, err := checkNewcomer(roll.Voter{Email: email, Weight: 1}, nil)
		if err != nil {
			return err
		}
		email = checked.Email
	}
	d.acting.Lock()
	defer d.acting.Unlock()
	return d.changeIn(Voting, id, func(tx *sql.Tx, p *Poll) error {
		voters, err := queryVoters(tx, id, "")
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(p.untold(voters, d.bestRoll(p)), func(u Untold) bool { return u.Number == number }) {
			return Problem("This console knows of that link already. Open “Add a voter” again.")
		}
		p.Told = append(p.Told, number)
		place := slices.IndexFunc(voters, func(v Voter) bool { return v.Serial == number })
		switch {
		case place >= 0:
			_, err = tx.Exec("UPDATE voters SET email = ? WHERE poll = ? AND serial = ?", cmp.Or(email, voters[place].Email), id, number)
		case email != "":
			p.Reached = append(p.Reached, email)
		}
		return err
	})
}

// withLinks leaves out the voters whose links are revoked, and fails if that is all of them.
func (p *Poll) withLinks(voters []Voter) ([]Voter, error) {
	live := slices.DeleteFunc(slices.Clone(voters), func(v Voter) bool { return p.isRevoked(v.Serial) })
	if len(live) == 0 && len(voters) > 0 {
		return nil, errRevoked
	}
	return live, nil
}
