package ledgerclient

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// sealPatience is well within the least time from a poll's close to its seal.
const sealPatience = time.Second

// BeforeSeal is for a call that a seal, or the decryption after it, may be waiting for. A replica whose disk hangs passes its
// probes for seconds and answers no such call, so another is soon asked too. That is not done
// in a rush, when a late answer most likely stands in a queue.
func (c *Client) BeforeSeal(ctx context.Context) context.Context {
	if c.Pool.Rush.Load() {
		return ctx
	}
	return hedge.Hasten(ctx, sealPatience)
}
