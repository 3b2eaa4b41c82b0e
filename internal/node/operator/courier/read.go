package courier

import (
	"context"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// Keys fetches the epoch keys of a poll's committee, in its order. They are unchecked.
func (c *Courier) Keys(ctx context.Context, e Errand) (*api.GetBlobsResponse, error) {
	request := &api.GetBlobsRequest{Job: e.Job.Id}
	for _, member := range e.Job.Drawn.Committee {
		request.Hashes = append(request.Hashes, member.GetKey().GetHash())
	}
	if keys := c.read(ctx, e, &api.ReadWorkRequest{What: &api.ReadWorkRequest_Blobs{Blobs: request}}).GetBlobs(); keys != nil {
		return keys, nil
	}
	return c.ledger.GetBlobs(ctx, &api.GetBlobsRequest{Hashes: request.Hashes})
}

// Slices fetches a member's slices as they were dealt, from some dealing on. They are unchecked.
func (c *Courier) Slices(ctx context.Context, e Errand, member int, first uint32) (*api.GetSlicesResponse, error) {
	request := &api.GetSlicesRequest{Job: e.Job.Id, Members: []uint32{uint32(member)}, Dealt: true, FirstDealing: first}
	if slices := c.read(ctx, e, &api.ReadWorkRequest{What: &api.ReadWorkRequest_Slices{Slices: request}}).GetSlices(); slices != nil {
		return slices, nil
	}
	return c.ledger.GetSlices(ctx, request)
}

// read returns nil if the replicas must be asked.
func (c *Courier) read(ctx context.Context, e Errand, request *api.ReadWorkRequest) (answer *api.ReadWorkResponse) {
	if !e.isForBoxes() {
		return nil
	}
	if shard := c.shardOf(e.Job); shard != nil {
		patience := c.patience(e)
		reading, cancel := hedge.WhileMovingUpTo(ctx, patience, max(patience, e.Deadline.Sub(c.ledger.Now())/2))
		defer cancel()
		err := shard.ReadWork(reading, e.Job.Id, request, 1, func(_ uint32, response *api.ReadWorkResponse) (bool, error) {
			if response.What == nil {
				return false, errors.New("it is empty")
			}
			answer = response
			return true, nil
		})
		if err == nil || ctx.Err() != nil {
			return answer
		}
		c.doubt(shard, e.Job)
	}
	c.detoured()
	return nil
}
