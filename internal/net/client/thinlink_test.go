package client_test

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// At 24 kbit/s, one whole frame of HTTP/2 takes longer than a gateway awaits a silent voter.
func TestAnUploadOnAThinLinkKeepsItsVoterAwaitedFromItsStart(t *testing.T) {
	config := bubble.Config{Genesis: func(g *genesis.Genesis) { g.Profile = "standard" }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		poll, host := n.Request(n.Spec(time.Minute)), n.Net.NewHost()
		must(poll.Vote(0, voting.Answer{0}))
		host.SetRate(3000, n.Gateways[0].Host)
		link := &http.Transport{
			Protocols:   new(http.Protocols),
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) },
		}
		link.Protocols.SetUnencryptedHTTP2(true)
		c := must(client.New(client.Config{Genesis: n.Genesis, Gateways: []string{n.Genesis.Gateways[0].URL}, HTTPClient: &http.Client{Transport: link}}))
		defer c.Close()
		made := must(must(voting.New(c).Open(n.Context(), poll.ID)).Make(organising.New(c).Issue(n.Treasury, poll.ID, 1, 1), []voting.Answer{{1}}))

		time.Sleep(time.Until(poll.Closes.Add(-time.Second)))
		requests, untilTicket := 0, 0
		trace := voting.CastTrace{Sent: func(string) { requests++ }, Ticketed: func([]string) { untilTicket = requests }}
		if _, err := voting.New(c).Cast(voting.WithCastTrace(n.Context(), trace), made.Data); err != nil {
			t.Error(err)
		}
		if untilTicket != 1 {
			t.Errorf("%d requests were sent before the ticket came; want only the stub", untilTicket)
		}
	})
}
