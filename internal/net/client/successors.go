package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// successors are the gateways that the keepers have listed since they dropped one that a client names. A dropped
// gateway may run on, and serve everything but the ballots of polls that have ended: members no longer dial it.
type successors struct {
	// turn has one place, for the caller that is looking. A mutex could not be given up when ctx ends.
	turn     chan struct{}
	made     sync.Once
	client   *Client
	lookedAt time.Time
}

// findSuccessors returns a client of them, or nil. They are asked only for what is checked
// against the log, so any settings that the keepers have signed will do.
func (c *Client) findSuccessors(ctx context.Context) *Client {
	s := &c.successors
	s.made.Do(func() { s.turn = make(chan struct{}, 1) })
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return nil
	}
	if c.network == nil || time.Since(s.lookedAt) < GraveWait {
		return s.client
	}
	latest, _ := c.SettingsInForce(ctx)
	s.lookedAt = time.Now()
	var others []string
	for _, listed := range latest.Gateways {
		if !slices.ContainsFunc(c.gateways, func(g *Gateway) bool { return siteOf(g.URL) == siteOf(listed.URL) }) {
			others = append(others, listed.URL)
		}
	}
	isUnlisted := func(g *Gateway) bool {
		return !slices.ContainsFunc(latest.Gateways, func(listed genesis.Gateway) bool { return siteOf(g.URL) == siteOf(listed.URL) })
	}
	if latest.Number > 0 && len(others) > 0 && slices.ContainsFunc(c.gateways, isUnlisted) {
		s.client, _ = New(Config{Genesis: c.Genesis(), Gateways: others, HTTPClient: c.http}) // the ledger has checked the URLs
	}
	return s.client
}
