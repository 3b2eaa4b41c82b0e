// Package voting is the voter's side of a network: it finds the poll that a pass is for,
// makes ballots, casts or changes them, and proves what became of them.
package voting

import (
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// A Client votes. It is safe for concurrent use.
type Client struct {
	*client.Client

	hasOtherVotes bool
}

// New returns a voter that reaches the network through c.
func New(c *client.Client) *Client { return &Client{Client: c} }

// ForHolder returns a voter who has other passes to cast after this one. If the open polls are
// all for other groups, it is told so at once, and waits neither for the ledger nor for a witness.
func (c *Client) ForHolder() *Client { return &Client{Client: c.Client, hasOtherVotes: true} }
