// Package observing verifies polls' results: one at a time, or many as they are published.
package observing

import (
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/internal/net/client"
)

// A Client reads results. It is safe for concurrent use, and keeps nothing: an [Observer] does.
type Client struct {
	*client.Client
	// Key, if set, opens its own polls' locks for [Client.Result] and for observers.
	Key ed25519.PrivateKey
	// OnProofsAway, if set, is told once for each result that goes on waiting for its proofs.
	OnProofsAway func(ProofsAwayError)
}

// New returns a reader of results that reaches the network through c.
func New(c *client.Client) *Client { return &Client{Client: c} }
