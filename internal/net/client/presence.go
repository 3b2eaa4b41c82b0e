package client

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
)

// Away returns the numbers of a poll's members whose operators the ledger has marked away. It is good
// for a warning only: each is one gateway's word, and an operator is marked only after the network's away time.
func (c *Client) Away(ctx context.Context, job *api.Job) ([]uint32, error) {
	const atOnce = 8
	committee := job.GetDrawn().GetCommittee()
	operators := make([]*api.Operator, len(committee))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(atOnce)
	for i, member := range committee {
		asking.Go(func() (err error) {
			operators[i], err = c.Operator(ctx, member.GetOperator())
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	var away []uint32
	for i, operator := range operators {
		if operator.GetAway() {
			away = append(away, uint32(i+1))
		}
	}
	return away, nil
}
