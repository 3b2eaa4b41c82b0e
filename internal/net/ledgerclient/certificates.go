package ledgerclient

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// Certificates returns those of up to so many of a job's batches, from some number on.
// The log proves each. If they are fewer, Q replicas have said that there are no more.
func (c *Client) Certificates(ctx context.Context, network *evidence.Network, job uint64, from, most uint32) (all []*api.Certificate, err error) {
	for have := uint32(0); have < most; have = uint32(len(all)) {
		request := &api.ListBatchesRequest{Job: job, From: from + have, Limit: most - have, WithProof: true}
		ask := func(ctx context.Context) ([]*api.Certificate, error) {
			return c.provedCertificates(ctx, network, request)
		}
		some, err := Agreed(ctx, c, ask, func(some []*api.Certificate) int { return len(some) })
		if err != nil || len(some) == 0 {
			return all, err
		}
		all = append(all, some...)
	}
	return all, nil
}

func (c *Client) provedCertificates(ctx context.Context, network *evidence.Network, request *api.ListBatchesRequest) (some []*api.Certificate, err error) {
	response, err := c.ListBatches(ctx, request)
	if err != nil || len(response.GetProof().GetLeaves()) == 0 {
		return nil, err
	}
	events, err := network.Events(response.Proof)
	for i, event := range events {
		batch := event.GetBatch()
		if uint32(i) >= request.Limit || event.Job != request.Job || batch == nil || batch.Number != request.From+uint32(i) {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "a replica lists event %d, which is not the next batch of poll %d", event.Index, request.Job)
		}
		some = append(some, batch.Certificate)
	}
	return some, err
}
