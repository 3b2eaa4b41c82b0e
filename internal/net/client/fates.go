package client

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// BoxedFatesFrom returns what one gateway proves of some voters. It may leave their latest ballots out.
func (c *Client) BoxedFatesFrom(ctx context.Context, g *Gateway, job *api.Job, serials ...uint32) (*evidence.BoxedFates, error) {
	response, err := g.Ledger.GetFates(ctx, &api.GetFatesRequest{Job: job.GetId(), Serials: serials})
	if err != nil {
		return nil, err
	}
	fates, err := c.network.BoxedFates(job, serials, response)
	return fates, FalseAnswer(err)
}
