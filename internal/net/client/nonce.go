package client

import (
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Nonce tells a write from others that ask for the same. The log keeps it.
type Nonce = records.Nonce

// SignRequestWith is [Client.SignRequest] with a nonce of the caller's. For twenty minutes after a request
// is made, the ledger refuses as Duplicate any other of that key with that nonce.
func (c *Client) SignRequestWith(ctx context.Context, key ed25519.PrivateKey, spec *api.JobSpec, nonce Nonce) ([]byte, error) {
	return c.sign(ctx, key, nonce, &api.Write{Action: &api.Write_Request{Request: WithDefaults(c.Genesis(), spec)}})
}

// RequestNonce returns the proved nonce of a poll's request, or zeros if the log has none.
func (c *Client) RequestNonce(ctx context.Context, id uint64) (Nonce, error) {
	return read(ctx, c, func(ctx context.Context, g *gateway) (Nonce, error) {
		_, nonce, err := c.nonceFrom(ctx, g, id)
		return nonce, err
	})
}

func (c *Client) nonceFrom(ctx context.Context, g *gateway, id uint64) (_ *api.Job, nonce Nonce, err error) {
	job, signed, err := c.signatureFrom(ctx, g, id)
	copy(nonce[:], signed.GetNonce())
	return job, nonce, err
}

// signatureFrom returns a poll's proved record, and the signature of its request if the log has one.
func (c *Client) signatureFrom(ctx context.Context, g *gateway, id uint64) (*api.Job, *api.Signed, error) {
	job, err := c.jobFrom(ctx, g, &api.GetJobRequest{Id: id, AtLeast: api.Stage_STAGE_DRAWING})
	if err != nil {
		return nil, nil, err
	}
	events, err := c.network.Events(job.answer.GetProof())
	if err != nil {
		return nil, nil, falseAnswer(err)
	}
	if signed := events[0].GetSigned(); len(signed) > 0 {
		return job.Record, signed[0], nil
	}
	return job.Record, nil, nil
}

// SignRoll is [Client.Sign] for a new standing roll, whose registrar may be derived from the nonce.
func (c *Client) SignRoll(ctx context.Context, payer ed25519.PrivateKey, roll *api.MakeRoll, nonce Nonce) ([]byte, error) {
	return c.sign(ctx, payer, nonce, &api.Write{Action: &api.Write_MakeRoll{MakeRoll: roll}})
}

// StandingRollAsMade returns a standing roll as the log proves it to have begun, and the nonce of the write that made it.
func (c *Client) StandingRollAsMade(ctx context.Context, id uint64) (made *api.VoterRoll, nonce Nonce, err error) {
	event, err := read(ctx, c, func(ctx context.Context, g *gateway) (*api.Event, error) {
		request := &api.GetRollRequest{Id: id}
		response, err := g.ledger.GetRoll(ctx, request)
		if err != nil {
			return nil, err
		}
		if _, err := c.network.Roll(request, response); err != nil {
			return nil, falseAnswer(err)
		}
		events, err := c.network.Events(response.GetProof())
		if err != nil {
			return nil, falseAnswer(err)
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
