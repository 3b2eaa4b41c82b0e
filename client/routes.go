package client

import (
	"context"
	"strings"
	"sync"

	"github.com/quorumglass/quorumglass/api"
)

// maxRoutes bounds the polls whose gateways are remembered.
const maxRoutes = 4096

// routes remembers polls' gateways, so that casting needs no other call first.
type routes struct {
	mu     sync.Mutex
	byPoll map[uint64][]string
}

// GatewayURLs returns the URLs of a poll's gateways, in the order of its record.
func GatewayURLs(job *api.Job) (urls []string) {
	for _, g := range job.GetRequested().GetGateways() {
		urls = append(urls, strings.TrimRight(g.GetUrl(), "/"))
	}
	return urls
}

// note takes a proven record.
func (r *routes) note(job *api.Job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byPoll == nil || len(r.byPoll) == maxRoutes {
		r.byPoll = map[uint64][]string{}
	}
	r.byPoll[job.GetId()] = GatewayURLs(job)
}

func (r *routes) of(id uint64) (urls []string, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	urls, known = r.byPoll[id]
	return urls, known
}

// gatewaysOf returns the URLs to which a poll's ballots go. There is at least one.
func (c *Client) gatewaysOf(ctx context.Context, id uint64) ([]string, error) {
	if c.castViaGateways {
		return c.urls(), nil
	}
	urls, known := c.routes.of(id)
	if !known {
		job, err := c.Job(ctx, id)
		if err != nil {
			return nil, err
		}
		urls = GatewayURLs(job)
	}
	if len(urls) == 0 {
		return c.urls(), nil
	}
	return urls, nil
}

func (c *Client) urls() (urls []string) {
	for _, g := range c.gateways {
		urls = append(urls, g.url)
	}
	return urls
}
