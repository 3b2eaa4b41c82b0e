package organiser

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// noteSites follows the keepers' changes of gateways. A standing roll's record has the present ones.
func (d *Desk) noteSites(ctx context.Context, c *client.Client, p *Poll) error {
	if p.IsRoll {
		return d.refreshRoll(ctx, c, p)
	}
	sites, err := c.Gateways(ctx, p.Number)
	asOf := c.ListingNumber()
	if err != nil || ctx.Err() != nil || (asOf == p.SitesAsOf && slices.Equal(sites, p.SiteURLs())) {
		return err
	}
	return d.db.Set(p.ID, func(p *Poll) {
		if asOf >= p.SitesAsOf {
			p.Sites, p.SitesAsOf = sites, asOf
		}
	})
}

// heardSites has the network's answer, and the number of its settings then. The store's may be later.
type heardSites struct {
	urls []string
	asOf uint64
}

// FollowSites keeps a door's links to the present gateways until stop is called. It waits a moment for the first answer.
func (d *Door) FollowSites(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	d.learnSites(ctx, 2*pace)
	var following sync.WaitGroup
	following.Go(func() {
		for rest(ctx, 5*pace); ctx.Err() == nil; rest(ctx, 5*pace) {
			d.learnSites(ctx, patience)
		}
	})
	return func() {
		cancel()
		following.Wait()
	}
}

// learnSites keeps what is known if the network is out of reach, since signing in does not need that.
func (d *Door) learnSites(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	p, err := d.desk.db.Polls.Get(d.id)
	if err != nil {
		return
	}
	c, err := d.desk.connect()
	if err != nil {
		return
	}
	if sites, err := presentSites(ctx, c, p); err == nil && ctx.Err() == nil && len(sites) > 0 {
		d.sites.Store(&heardSites{sites, c.ListingNumber()})
	}
}

func presentSites(ctx context.Context, c *client.Client, p *Poll) (sites []string, err error) {
	settings, err := c.Settings(ctx) // without which a poll's gateways would be those that it began with
	if err != nil {
		return nil, err
	}
	if !p.IsRoll {
		return c.Gateways(ctx, p.Number)
	}
	for _, url := range c.NetworkURLs(settings) {
		sites = append(sites, strings.TrimRight(url, "/"))
	}
	return sites, nil
}

// keepGateways has a console itself use those that the keepers have listed since it joined, as the first ones may all go.
func (d *Desk) keepGateways() error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	isNew := false
	err = d.db.Transact(func(tx *store.Tables) error {
		var m membership
		if err := tx.Settings.Get("network", &m); err != nil || m.Seed == nil { // a register is told its gateways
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
		return tx.Settings.Put("network", m)
	})
	if isNew && err == nil {
		d.disconnect()
	}
	return err
}
