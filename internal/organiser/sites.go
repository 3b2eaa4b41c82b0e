package organiser

import (
	"context"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
)

// sites are where a poll's links lead.
func (p *Poll) sites() (urls []string) {
	if len(p.Sites) > 0 {
		return p.Sites
	}
	for _, gateway := range p.job.GetRequested().GetGateways() {
		urls = append(urls, strings.TrimRight(gateway.GetUrl(), "/"))
	}
	return urls
}

// noteSites follows the keepers' changes of gateways. A standing roll's record has the present ones.
func (d *Desk) noteSites(ctx context.Context, c *client.Client, p *Poll) error {
	if p.IsRoll {
		return d.refreshRoll(ctx, c, p)
	}
	sites, err := c.Gateways(ctx, p.Number)
	if err != nil || ctx.Err() != nil || slices.Equal(sites, p.sites()) {
		return err
	}
	return d.set(p.ID, func(p *Poll) { p.Sites = sites })
}
