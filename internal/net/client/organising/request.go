package organising

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Request asks for a poll, paying its fee from key's account, and returns the
// poll's number once the log shows the request. After an [*client.UnsettledError],
// calling again could make a second poll.
// What the spec leaves at zero is filled in as by [Client.Quote]. With a fee, a committee and
// both windows it needs no quote, and then pays any charge up to its MaxCharge.
func (c *Client) Request(ctx context.Context, key ed25519.PrivateKey, spec *api.JobSpec) (uint64, error) {
	return c.RequestWithDetails(ctx, key, spec, nil)
}

// RequestWithDetails is [Client.Request] for a spec that [Describe] has given details.
func (c *Client) RequestWithDetails(ctx context.Context, key ed25519.PrivateKey, spec *api.JobSpec, details []byte) (uint64, error) {
	request := c.settleRequest
	if spec.GetFee() == 0 || spec.Committee == 0 || spec.Threshold == 0 || spec.KeygenWindowMs == 0 || spec.DecryptWindowMs == 0 {
		request = c.requestAtQuote
	}
	return request(ctx, spec, func(spec *api.JobSpec) ([]byte, error) {
		request, err := c.SignRequest(ctx, key, spec)
		if err != nil {
			return nil, err
		}
		return c.Attach(request, details)
	})
}

// SignRequest is [client.Client.Sign] for a request. Give it the Spec of a [Quote].
func (c *Client) SignRequest(ctx context.Context, key ed25519.PrivateKey, spec *api.JobSpec) ([]byte, error) {
	return c.SignRequestWith(ctx, key, spec, records.NewNonce())
}

// FindRequest returns the proved record of a poll that has this requester and this
// registrar. That there is none, for which it returns nil, takes two gateways.
func (c *Client) FindRequest(ctx context.Context, requester, registrar ed25519.PublicKey) (*api.Job, error) {
	return client.Ask(ctx, c.Client, client.Question[*api.Job]{
		First: rand.Uint64(),
		Grave: true,
		Put: func(ctx context.Context, g *client.Gateway) (*api.Job, error) {
			return c.requestFrom(ctx, g, requester, registrar)
		},
		Doubt: func(job *api.Job) bool { return job == nil },
	})
}

// FindRequestWith is [Client.FindRequest] for a standing roll, whose polls share a registrar and differ by nonce.
// It returns the number, or zero. IsOther spares it a look at the polls that the caller knows.
func (c *Client) FindRequestWith(ctx context.Context, requester, registrar ed25519.PublicKey, nonce client.Nonce, isOther func(id uint64) bool) (uint64, error) {
	return client.Ask(ctx, c.Client, client.Question[uint64]{
		First: rand.Uint64(),
		Grave: true,
		Put: func(ctx context.Context, g *client.Gateway) (uint64, error) {
			return listedFrom(ctx, g, requester, registrar, func(id uint64) (bool, error) {
				if isOther(id) {
					return false, nil
				}
				job, its, err := c.nonceFrom(ctx, g, id)
				return its == nonce && bytes.Equal(job.GetRequested().GetRequester(), requester), err
			})
		},
		Doubt: func(id uint64) bool { return id == 0 },
	})
}

func (c *Client) requestFrom(ctx context.Context, g *client.Gateway, requester, registrar ed25519.PublicKey) (*api.Job, error) {
	id, err := listedFrom(ctx, g, requester, registrar, func(uint64) (bool, error) { return true, nil })
	if err != nil || id == 0 {
		return nil, err
	}
	job, err := c.JobFrom(ctx, g, &api.GetJobRequest{Id: id})
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(job.Record.GetRequested().GetRequester(), requester) || !bytes.Equal(job.Record.Spec().GetRegistrar(), registrar) {
		return nil, client.FalseAnswer(fmt.Errorf("poll %d is not the one that it lists", id))
	}
	return client.AddProgress(job.Record, job.Answer.GetJob()), nil
}

// listedFrom returns the newest such poll in one gateway's list that is wanted, or zero.
func listedFrom(ctx context.Context, g *client.Gateway, requester, registrar ed25519.PublicKey, isWanted func(id uint64) (bool, error)) (uint64, error) {
	for request := (&api.ListJobsRequest{Requester: requester}); ; {
		page, err := client.PageFrom(ctx, g, request)
		if err != nil {
			return 0, err
		}
		for _, job := range page.GetJobs() {
			if !bytes.Equal(job.Spec().GetRegistrar(), registrar) {
				continue
			}
			if wanted, err := isWanted(job.GetId()); wanted || err != nil {
				return job.GetId(), err
			}
		}
		if page.GetNext() == 0 {
			return 0, nil
		}
		request.Before = page.GetNext()
	}
}
