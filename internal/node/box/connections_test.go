package box_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/box"
)

func TestAKeyNeedsNoNewConnectionBetweenBoxesThoughEachHasJustRestarted(t *testing.T) {
	t.Parallel()
	var barred atomic.Bool
	bubble.Run(t, bubble.Config{
		Replicas: 3, Shards: 1, RoundTrip: 20 * time.Millisecond,
		Box: func(_ *bubble.Node, c *box.Config) {
			dial := c.Network
			c.Network = func(ctx context.Context, address string) (net.Conn, error) {
				if barred.Load() && isBox(c, address) {
					return nil, errors.New("no new connection")
				}
				return dial(ctx, address)
			}
		},
	}, func(t *testing.T, n *bubble.Network) {
		for _, node := range n.Boxes {
			node.Kill()
			node.Start()
			node.AwaitReady()
		}
		time.Sleep(2 * time.Second)
		barred.Store(true)
		n.Request(n.Spec(time.Minute)) // it returns with the key
	})
}

func isBox(c *box.Config, address string) bool {
	for _, listed := range c.Genesis.Settings.AllShards()[0].Boxes {
		if listed.Address == address {
			return true
		}
	}
	return false
}
