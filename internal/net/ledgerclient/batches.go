package ledgerclient

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// spreadFor is how many batches go round the replicas after the leader has said
// that it is busy. Its queue comes and goes, so its last word alone would not do.
const spreadFor = 256

// mostBatches bounds those under way. One late probe sends them all to a second replica
// as well, and thousands of copies would make its probes late in turn.
const mostBatches = 512

// sealPatience is well within the least time from a poll's close to its seal.
const sealPatience = time.Second

// BeforeSeal is for a call that a seal, or the decryption after it, may be waiting for. A replica whose disk hangs passes its
// probes for seconds and answers no such call, so another is soon asked too. That is not done
// in a rush, among many batches or while the leader is busy, when a late answer most likely stands in a queue.
func (c *Client) BeforeSeal(ctx context.Context) context.Context {
	if c.rush.Load() || len(c.batches) > mostBatches/8 || c.batchesSent.Load() < c.spreadUntil.Load() {
		return ctx
	}
	return hedge.Hasten(ctx, sealPatience)
}

// SendBatch is SubmitBatch at the replica that suits. A first try goes to the leader,
// which saves a hop. But taking a batch costs as much as ordering and applying it, so
// while the leader is busy all the replicas take turns. Later tries always do, since
// any of them may lie.
func (c *Client) SendBatch(ctx context.Context, request *api.SubmitBatchRequest, try int) (*api.SubmitBatchResponse, error) {
	select {
	case c.batches <- struct{}{}:
		defer func() { <-c.batches }()
	case <-ctx.Done():
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the batch was still waiting behind %d others", mostBatches)
	}
	number := c.batchesSent.Add(1)
	switch {
	case try > 0:
		ctx = hedge.Prefer(ctx, uint64(try))
	case number <= c.spreadUntil.Load():
		ctx = hedge.Prefer(ctx, number)
	}
	response, err := c.SubmitBatch(c.BeforeSeal(ctx), request)
	if response.GetLeaderBusy() {
		c.spreadUntil.Store(c.batchesSent.Load() + spreadFor)
	}
	return response, err
}
