package client

import inner "github.com/quorumglass/quorumglass/internal/net/client"

// Over returns a Network that goes through c, which may be on a simulated network.
func Over(c *inner.Client) *Network { return over(c) }
