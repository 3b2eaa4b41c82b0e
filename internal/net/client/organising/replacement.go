package organising

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// NumberForReplacing comes before each try at revoking the pass old, and returns the voter number that this will
// pay for. That is the one that was planned, unless the network has counted further and old is still not revoked.
func (c *Client) NumberForReplacing(ctx context.Context, job *api.Job, old, planned uint32) (uint32, error) {
	if job.Spec().GetRollSize() == 0 { // the network keeps no count for such a poll
		return planned, nil
	}
	roll, err := c.Roll(ctx, job.GetId())
	next := roll.Size + roll.Revoked
	if err != nil || next <= planned {
		return planned, err
	}
	// In this order, the count above cannot include an earlier try at this revocation.
	revoked, err := c.IsRevoked(ctx, job.GetId(), old)
	if err != nil || revoked {
		return planned, err
	}
	return next, nil
}

// RevokeToReplace is [Client.Revoke] for a pass whose voter is to get a spare number. If another
// copy of the registrar has taken the last, the pass stays good, and the error is [ErrOvertaken].
func (c *Client) RevokeToReplace(ctx context.Context, registrar ed25519.PrivateKey, job *api.Job, old uint32) error {
	nonce := records.NewNonce()
	if job.Spec().GetRollSize() > 0 {
		nonce = records.NewReplacingNonce()
	}
	revoke := &api.Revoke{Job: job.GetId(), Serials: []uint32{old}}
	signed, err := c.SignWith(ctx, registrar, nonce, &api.Write{Action: &api.Write_Revoke{Revoke: revoke}})
	if err != nil {
		return err
	}
	_, err = c.Settle(ctx, signed)
	return orOvertaken(err)
}

// NumberOfRevocation returns the voter number that revoking the pass old has paid for. That is
// the one that was planned, unless another copy of the registrar came first.
func (c *Client) NumberOfRevocation(ctx context.Context, job *api.Job, old, planned uint32) (uint32, error) {
	return c.firstPaidFor(ctx, job, planned, 1, func() (uint32, error) {
		return client.Read(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (uint32, error) {
			revoked, err := c.revocationFrom(ctx, g, job.GetId(), old)
			if len(revoked.GetSerials()) != 1 { // another program's, and it alone knows which number is whose
				return 0, err
			}
			return revoked.GetNumbersUsed(), nil
		})
	})
}

func (c *Client) revocationFrom(ctx context.Context, g *client.Gateway, id uint64, serial uint32) (*api.Revoked, error) {
	response, err := g.Ledger.GetFates(ctx, &api.GetFatesRequest{Job: id, Serials: []uint32{serial}})
	if err != nil {
		return nil, err
	}
	if len(response.GetProof().GetLeaves()) > 0 {
		events, err := c.Evidence().Events(response.GetProof())
		if err != nil {
			return nil, client.FalseAnswer(err)
		}
		for _, event := range events {
			if event.GetJob() == id && slices.Contains(event.GetRevoked().GetSerials(), serial) {
				return event.GetRevoked(), nil
			}
		}
	}
	return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "it does not show yet that voter number %d is revoked", serial)
}

// firstPaidFor comes after the write that pays for count numbers. If the network has counted further than was planned,
// another write has come before or after it, and its leaf says which. One of edition 1 does not, which gives [ErrOvertaken].
func (c *Client) firstPaidFor(ctx context.Context, job *api.Job, planned, count uint32, numbersUsed func() (uint32, error)) (uint32, error) {
	roll, err := c.Roll(ctx, job.GetId())
	if err != nil || roll.Size+roll.Revoked <= planned+count {
		return planned, err
	}
	used, err := numbersUsed()
	switch {
	case err != nil:
		return planned, err
	case used < planned+count, used > job.Spec().GetMaxVoters():
		return planned, ErrOvertaken
	}
	return used - count, nil
}
