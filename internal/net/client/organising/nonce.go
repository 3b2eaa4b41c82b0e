package organising

import (
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// SignRequestWith is [Client.SignRequest] with a nonce of the caller's. For twenty minutes after a request
// is made, the ledger refuses as Duplicate any other of that key with that nonce.
func (c *Client) SignRequestWith(ctx context.Context, key ed25519.PrivateKey, spec *api.JobSpec, nonce client.Nonce) ([]byte, error) {
	return c.SignWith(ctx, key, nonce, &api.Write{Action: &api.Write_Request{Request: WithDefaults(c.Genesis(), spec)}})
}

// RequestNonce returns the proved nonce of a poll's request, or zeros if the log has none.
func (c *Client) RequestNonce(ctx context.Context, id uint64) (client.Nonce, error) {
	return client.Read(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (client.Nonce, error) {
		_, nonce, err := c.nonceFrom(ctx, g, id)
		return nonce, err
	})
}

func (c *Client) nonceFrom(ctx context.Context, g *client.Gateway, id uint64) (_ *api.Job, nonce client.Nonce, err error) {
	job, signed, err := c.SignatureFrom(ctx, g, id)
	copy(nonce[:], signed.GetNonce())
	return job, nonce, err
}

// SignRoll is [client.Client.Sign] for a new standing roll, whose registrar may be derived from the nonce.
func (c *Client) SignRoll(ctx context.Context, payer ed25519.PrivateKey, roll *api.MakeRoll, nonce client.Nonce) ([]byte, error) {
	return c.SignWith(ctx, payer, nonce, &api.Write{Action: &api.Write_MakeRoll{MakeRoll: roll}})
}

// StandingRollAsMade returns a standing roll as the log proves it to have begun, and the nonce of the write that made it.
func (c *Client) StandingRollAsMade(ctx context.Context, id uint64) (made *api.VoterRoll, nonce client.Nonce, err error) {
	event, err := client.Read(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (*api.Event, error) {
		request := &api.GetRollRequest{Id: id}
		response, err := g.Ledger.GetRoll(ctx, request)
		if err != nil {
			return nil, err
		}
		if _, err := c.Evidence().Roll(request, response); err != nil {
			return nil, client.FalseAnswer(err)
		}
		events, err := c.Evidence().Events(response.GetProof())
		if err != nil {
			return nil, client.FalseAnswer(err)
		}
		return events[0].Event, nil
	})
	if err != nil {
		return nil, nonce, err
	}
	if event.GetRollMade() == nil || len(event.GetSigned()) == 0 {
		return nil, nonce, api.Refuse(api.Reason_REASON_NOT_FOUND, "%d is a poll's number, and not a standing roll's", id)
	}
	copy(nonce[:], event.Signed[0].GetNonce())
	return event.GetRollMade().GetRoll(), nonce, nil
}
