package client

import (
	"context"
)

// InOneEra repeats a reading whose proofs must all be of one era, if it fails and the client has entered another meanwhile.
func InOneEra(ctx context.Context, c *Client, read func() error) error {
	for {
		before := c.Evidence().Era().ID
		if err := read(); err == nil || ctx.Err() != nil || c.Evidence().Era().ID == before {
			return err
		}
	}
}
