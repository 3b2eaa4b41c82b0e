package client

import (
	"context"
	"slices"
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

func gatewayURLs(job *api.Job) (urls []string) {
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
	r.byPoll[job.GetId()] = gatewayURLs(job)
}

func (r *routes) of(id uint64) (urls []string, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	urls, known = r.byPoll[id]
	return urls, known
}

// Gateways returns the URLs to which this client sends a poll's ballots. There is at least one.
func (c *Client) Gateways(ctx context.Context, id uint64) ([]string, error) {
	if c.castViaGateways {
		return c.urls(), nil
	}
	urls, known := c.routes.of(id)
	if !known {
		job, err := c.Job(ctx, id)
		if err != nil {
			return nil, err
		}
		urls = gatewayURLs(job)
	}
	if len(urls) == 0 {
		return c.urls(), nil
	}
	return slices.Clone(urls), nil
}

func (c *Client) urls() (urls []string) {
	for _, g := range c.gateways {
		urls = append(urls, g.url)
	}
	return urls
}
