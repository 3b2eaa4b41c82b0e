package client

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/voter"
)

// maxRoutes bounds the polls whose gateways are remembered.
const maxRoutes = 4096

// A route is where a poll's ballots go.
type route struct {
	urls   []string
	stripe uint32
}

// routes remembers polls' routes, so that casting needs no other call first.
type routes struct {
	mu     sync.Mutex
	byPoll map[uint64]route
}

func routeOf(job *api.Job) route {
	r := route{stripe: voter.Stripe(job.GetRequested())}
	for _, g := range job.GetRequested().GetGateways() {
		r.urls = append(r.urls, strings.TrimRight(g.GetUrl(), "/"))
	}
	return r
}

// note takes a proven record.
func (r *routes) note(job *api.Job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byPoll == nil || len(r.byPoll) == maxRoutes {
		r.byPoll = map[uint64]route{}
	}
	r.byPoll[job.GetId()] = routeOf(job)
}

func (r *routes) of(id uint64) (route, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	found, known := r.byPoll[id]
	return found, known
}

// Gateways returns the URLs to which this client sends a poll's ballots. There is at least one.
func (c *Client) Gateways(ctx context.Context, id uint64) ([]string, error) {
	r, err := c.route(ctx, id)
	return slices.Clone(r.urls), err
}

// learnRoute asks as a new voter does, which a gateway answers from its own copy while the ledger is out.
// If that is refused, as it may be for an old poll, [Client.route] asks the ledger.
func (c *Client) learnRoute(ctx context.Context, id uint64) {
	if _, known := c.routes.of(id); known || c.castViaGateways {
		return
	}
	read(ctx, c, func(ctx context.Context, g *gateway) (provenJob, error) {
		return c.jobFrom(ctx, g, &api.GetJobRequest{Id: id, WithKey: true, AtLeast: api.Stage_STAGE_VOTING})
	})
}

func (c *Client) route(ctx context.Context, id uint64) (route, error) {
	r, known := c.routes.of(id)
	switch {
	case known:
	case c.castViaGateways:
		r.stripe = voter.LeastStripe
	default:
		job, err := c.AnyRecord(ctx, id)
		if err != nil {
			return r, err
		}
		r = routeOf(job)
	}
	if c.castViaGateways || len(r.urls) == 0 {
		r.urls = c.urls()
	}
	return r, nil
}

func (c *Client) urls() (urls []string) {
	for _, g := range c.gateways {
		urls = append(urls, g.url)
	}
	return urls
}
