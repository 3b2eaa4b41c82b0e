package client

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
)

// PrepareApart takes an observation's two steps before the close, with the
// slices from the client's first gateway and the anchors from its second.
func (c *Client) PrepareApart(ctx context.Context, id uint64) error {
	job, err := c.JobFrom(ctx, c.gateways[1], &api.GetJobRequest{Id: id})
	if err != nil {
		return err
	}
	check, err := PrepareFrom(ctx, c.gateways[0], job.Job, []uint32{1, 2, 3})
	if err != nil {
		return err
	}
	return VerifyAnchorsFrom(ctx, c.gateways[1], check, job.Record)
}
