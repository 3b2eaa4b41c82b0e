package organiser

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// readRevoked brings a poll's revoked numbers up to a count. If that is sure, it fails unless it can.
func (d *Desk) readRevoked(ctx context.Context, c *client.Client, id string, count uint32, sure bool) error {
	p, err := d.db.Polls.Get(id)
	if err != nil || p.HasClosed() {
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
	voted, err := d.db.Turnout.All(id)
	if err != nil {
		return err
	}
	var others []uint32
	for serial := range p.Job.Spec().GetMaxVoters() {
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
	isLost := func(serial uint32) bool { return sure && p.IsRevoked(serial) && !slices.Contains(revoked, serial) }
	return d.db.Set(id, func(now *Poll) {
		now.Revocations = rollchange.Union(slices.DeleteFunc(now.Revocations, isLost), revoked)
	})
}

// withLinks leaves out the voters whose links are revoked, and fails if that is all of them.
func withLinks(p *Poll, voters []Voter) ([]Voter, error) {
	live := slices.DeleteFunc(slices.Clone(voters), func(v Voter) bool { return v.Left || p.LacksLink(v.Member) })
	if len(live) == 0 && len(voters) > 0 {
		return nil, store.ErrRevoked
	}
	return live, nil
}
