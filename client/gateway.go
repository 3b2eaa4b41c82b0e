package client

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/rpc"
)

// A gateway is one of the configured ones, and how it has behaved of late.
type gateway struct {
	url     string
	ledger  apiconnect.LedgerServiceClient
	ballots apiconnect.GatewayServiceClient

	shunnedUntil, heardAt, believedAt atomic.Pointer[time.Time]
}

func newGateway(address string, httpClient *http.Client) (*gateway, error) {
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

// order lists the gateways from the first, with the shunned ones last.
func (c *Client) order(first uint64) []*gateway {
	start := first % uint64(len(c.gateways))
	var trusted, shunned []*gateway
	for _, g := range slices.Concat(c.gateways[start:], c.gateways[:start]) {
		if g.shunned() {
			shunned = append(shunned, g)
		} else {
			trusted = append(trusted, g)
		}
	}
	return append(trusted, shunned...)
}
