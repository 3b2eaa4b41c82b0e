package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/slowlink"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// The default committee, four honest gateways, a link of 400 kbit/s, and the console's two minutes.
func TestAResultNeverArrivesOverASlowLink(t *testing.T) {
	bugtest.Heavy(t)
	w := startWorld(t, devnet.Config{Profile: "standard", Gateways: 4, Stakes: devnet.EqualStakes(11)})
	spec := w.spec(40 * time.Second)
	spec.Committee, spec.Threshold = 11, 6
	poll := must(voting.New(w.client).Open(t.Context(), must(organising.New(w.client).Request(t.Context(), w.Treasury, spec))))
	must(voting.New(w.client).Cast(t.Context(), w.ballot(poll, 0)))
	observer := observing.New(w.client).NewObserver()
	must(observer.Await(t.Context(), poll.Job.Id))
	observer.Close()

	fetch := func(rate int) (*slowlink.Link, error) {
		link := slowlink.New(rate, http.DefaultTransport)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		_, err := observing.New(must(client.New(client.Config{Genesis: w.Genesis, Gateways: w.GatewayURLs(), HTTPClient: &http.Client{Transport: link}}))).Result(ctx, poll.Job.Id)
		return link, err
	}
	fast := must(fetch(1 << 30))
	const rate = 50_000
	if slow, err := fetch(rate); err != nil {
		t.Errorf("the result is %d KB, which takes %d s; after two minutes and %d KB: %v", fast.Received()/1000, fast.Received()/rate, slow.Received()/1000, api.ReasonOf(err).Name())
	}
}
