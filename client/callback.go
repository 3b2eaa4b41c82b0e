package client

import (
	"context"

	"github.com/quorumglass/quorumglass/internal/net/callback"
)

// Notify waits for a poll to end, with a result or without, and then posts a signed callback to
// a URL until that answers with 2xx. The secret is one of Standard Webhooks, whose libraries check the call.
// After a crash, call it again: the repeat has the same webhook-id.
func (n *Network) Notify(ctx context.Context, number uint64, url, secret string) error {
	_, err := callback.Receiver{URL: url, Secret: secret}.Notify(ctx, n.client(), number, func(error) {})
	return err
}
