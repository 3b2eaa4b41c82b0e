package client

import (
	"context"
	"math/rand/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// A ChangeCode is the secret that, with their pass, lets a voter change their vote.
type ChangeCode = ballot.ChangeCode

// MakeChangeable is [Poll.Make] for a ballot that the same pass and code can replace, if the poll allows changes.
func (p *Poll) MakeChangeable(pass Pass, code ChangeCode, answers []Answer) (*Ballot, error) {
	return p.make(pass, func() ([]byte, ballot.Opening, error) { return p.crypto.MakeChangeable(pass, code, answers) })
}

// MakeChange makes the ballot that replaces the voter's last, whose stub is the parent. Cast it only once
// that has its receipt. It takes the very pass and code that made the parent, even if the voter has a newer pass.
func (p *Poll) MakeChange(pass Pass, code ChangeCode, parent ballot.Stub, answers []Answer) (*Ballot, error) {
	return p.make(pass, func() ([]byte, ballot.Opening, error) { return p.crypto.MakeChange(pass, code, parent, answers) })
}

// lastReceipt is [Client.Receipt] in a poll that allows changes. Until the seal, a gateway could show an earlier turn as the last.
func (c *Client) lastReceipt(ctx context.Context, job *api.Job, serial uint32) (*api.Receipt, error) {
	fates, err := ask(ctx, c, question[*evidence.BoxedFates]{
		first: rand.Uint64(),
		put: func(ctx context.Context, g *gateway) (*evidence.BoxedFates, error) {
			return c.boxedFatesFrom(ctx, g, job, serial)
		},
		doubt: func(fates *evidence.BoxedFates) bool { return !fates.Ended },
		merge: func(a, b *evidence.BoxedFates) *evidence.BoxedFates {
			if b.Voters[serial].Turns > a.Voters[serial].Turns {
				return b
			}
			return a
		},
	})
	switch {
	case err != nil:
		return nil, err
	case fates.Voters[serial].Last == nil:
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "no ballot of voter %d has been counted in poll %d", serial, job.GetId())
	}
	return fates.Voters[serial].Last, nil
}
