package client

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/quorumglass/quorumglass/api"
)

const leavesPerPage = 1000

// Leaves fetches the proof of some of the log's leaves, in order from the one at
// this index, but for bundles that have been dropped. The log must be known to have that one.
func (c *Client) Leaves(ctx context.Context, from uint64) (*api.LogProof, error) {
	return Ask(ctx, c, Question[*api.LogProof]{
		First: rand.Uint64(),
		Put: func(ctx context.Context, g *Gateway) (*api.LogProof, error) {
			response, err := g.Ledger.GetLeaves(ctx, &api.GetLeavesRequest{From: from, Limit: leavesPerPage})
			if err != nil {
				return nil, err
			}
			return response.GetProof(), FalseAnswer(c.checkLeaves(from, response.GetProof()))
		},
	})
}

func (c *Client) checkLeaves(from uint64, proof *api.LogProof) error {
	if len(proof.GetLeaves()) == 0 {
		return fmt.Errorf("event %d is kept back", from)
	}
	_, err := c.network.Page(from, proof)
	return err
}
