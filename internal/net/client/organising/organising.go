// Package organising is the organiser's side of a network: it prices and requests polls,
// makes their passes and links, changes their rolls, and moves their closes.
package organising

import "github.com/quorumglass/quorumglass/internal/net/client"

// A Client organises. It is safe for concurrent use. Calls of [Client.Revoke] and
// [Client.Enlarge] that run side by side should share one, which has them take turns.
type Client struct {
	*client.Client
	ownRolls ownRolls
}

// New returns an organiser that reaches the network through c.
func New(c *client.Client) *Client { return &Client{Client: c} }
