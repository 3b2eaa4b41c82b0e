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
	return read(ctx, c, func(ctx context.Context, g *gateway) (nonce Nonce, err error) {
		job, err := c.jobFrom(ctx, g, &api.GetJobRequest{Id: id, AtLeast: api.Stage_STAGE_DRAWING})
		if err != nil {
			return nonce, err
		}
		events, err := c.network.Events(job.answer.GetProof())
		if err != nil {
			return nonce, falseAnswer(err)
		}
		if signed := events[0].GetSigned(); len(signed) > 0 {
			copy(nonce[:], signed[0].GetNonce())
		}
		return nonce, nil
	})
}
