package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A gateway is one of the configured ones, and how it has behaved of late.
type gateway struct {
	url     string
	ledger  apiconnect.LedgerServiceClient
	ballots apiconnect.GatewayServiceClient

	shunnedUntil, heardAt, believedAt atomic.Pointer[time.Time]
	// pulse knows whether the gateway, which is its server of this number, is there at all.
	pulse  *hedge.Pool
	number int
}

func newGateway(address string, httpClient connect.HTTPClient) (*gateway, error) {
	address = strings.TrimRight(address, "/")
	if u, err := url.Parse(address); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return nil, fmt.Errorf("%q is not a gateway's URL, such as https://vote.example.org", address)
	}
	return &gateway{
		url:     address,
		ledger:  apiconnect.NewLedgerServiceClient(httpClient, address, rpc.ClientOptions()),
		ballots: apiconnect.NewGatewayServiceClient(httpClient, address, rpc.ClientOptions()),
	}, nil
}

// takePulses gives gateways the means to tell one that is paused or cut off from
// one that is waiting for a committee. The probe is a browser's preflight request,
// which a gateway answers without the ledger.
func takePulses(gateways []*gateway, httpClient *http.Client) {
	var pulse *hedge.Pool
	config := hedge.Config{Probe: func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodOptions, hedge.BaseURL+rpc.CastPath, nil)
		if err != nil {
			return err
		}
		response, err := pulse.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}}
	for _, g := range gateways {
		config.Servers = append(config.Servers, hedge.Server{URL: g.url, Client: httpClient})
	}
	pulse = hedge.New(config)
	for i, g := range gateways {
		g.pulse, g.number = pulse, i
	}
}

// vanished probes a gateway that has fallen silent, and returns a channel that is
// closed when it is found to be gone, or nil if it has been. One that has never
// answered is not probed: it may only be far away.
func (g *gateway) vanished() <-chan struct{} {
	if g.heardAt.Load() != nil && g.silent() {
		g.pulse.Check(g.number)
	}
	return g.pulse.Down(g.number)
}

func (g *gateway) gone() bool { return g.pulse.Down(g.number) == nil }

func (g *gateway) silent() bool {
	heard := g.heardAt.Load()
	return heard == nil || time.Since(*heard) >= urgentSilence
}

func (g *gateway) shun() { g.shunnedUntil.Store(new(time.Now().Add(shunPeriod))) }

// overtake shuns a gateway that another has beaten to an answer, unless it is
// answering other questions. It is then only busy, and moving all of this client's
// load to its neighbour would swamp that one in turn.
func (g *gateway) overtake(patience time.Duration) {
	if last := g.believedAt.Load(); last == nil || time.Since(*last) > patience {
		g.shun()
	}
}

func (g *gateway) shunned() bool {
	until := g.shunnedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// order lists the gateways from the first, with the shunned and the vanished ones last.
func (c *Client) order(first uint64) []*gateway {
	var trusted, shunned []*gateway
	for _, i := range c.gateways[0].pulse.Order(hedge.Prefer(context.Background(), first)) {
		if g := c.gateways[i]; g.shunned() || g.gone() {
			shunned = append(shunned, g)
		} else {
			trusted = append(trusted, g)
		}
	}
	return append(trusted, shunned...)
}
