// Package voting is the voter's side of a network: it finds the poll that a pass is for,
// makes ballots, casts or changes them, and proves what became of them.
package voting

import (
	policy "github.com/quorumglass/quorumglass/internal/net/casting"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// A Client votes. It is safe for concurrent use. Keep one for many ballots,
// since it learns from each how long gateways take to answer.
type Client struct {
	*client.Client
	lags policy.Lags
}

// New returns a voter that reaches the network through c.
func New(c *client.Client) *Client { return &Client{Client: c} }
