package organiser

import (
	"context"
	"database/sql"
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

// keepGateways has a console itself use those that the keepers have listed since it joined, as the first ones may all go.
func (d *Desk) keepGateways() error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	isNew := false
	err = d.transact(func(tx *sql.Tx) error {
		var m membership
		if err := getSetting(tx, "network", &m); err != nil || m.Seed == nil { // a register is told its gateways
			return err
		}
		for _, url := range c.NetworkURLs(client.Settings{}) {
			if !slices.Contains(m.Gateways, url) {
				m.Gateways, isNew = append(m.Gateways, url), true
			}
		}
		if !isNew {
			return nil
		}
		return putSetting(tx, "network", m)
	})
	if isNew && err == nil {
		d.disconnect()
	}
	return err
}
