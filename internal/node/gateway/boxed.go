package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/gateway/casting"
)

// newPath returns what takes ballots from edition 3 on.
func (g *gateway) newPath(config Config, own transport.Dialer) *casting.Path {
	return casting.New(g.ctx, casting.Config{
		Tunables: config.Tunables, Genesis: g.genesis, Network: g.network, Dialer: own, Ledger: g.ledger, Relayed: g.relayed,
		URL: config.URL, Ballots: config.Line, Promote: g.limits.promote, Answered: g.metrics.answered,
		AwaitTurn: func(ctx context.Context) { _ = g.limits.stubs.AwaitTurn(ctx, limit.CallerOf(ctx), 0) }, // a stub counts even if its voter has hung up
		Log:       g.log, Metrics: prometheus.WrapRegistererWithPrefix(metricsPrefix, config.Metrics),
	})
}

// runPath returns nil only when the gateway stops.
func (g *gateway) runPath() error {
	select {
	case <-g.clockSet:
		if err := g.path.Run(); errors.Is(err, ledgerclient.ErrLogLost) {
			return errLogLost
		} else if g.ctx.Err() == nil {
			return fmt.Errorf("%w: %w", errCannotFollow, err)
		}
	case <-g.ctx.Done():
	}
	return nil
}

var errCannotFollow = errors.New("this gateway cannot follow the log")

// routePath serves stubs and ballots. They have separate memory, so that uploads cannot keep a voter from a ticket.
func (g *gateway) routePath(serving context.Context, mux *http.ServeMux) {
	l := g.limits
	serve := func(w http.ResponseWriter, r *http.Request, body []byte) { g.path.Serve(serving, w, r, body) }
	mux.Handle("POST "+rpc.StubPath, l.crossOrigin(l.stubs, limit.Route{MaxBody: ballot.MaxStubSize, Memory: perWaiting - limit.PerRequest, Urgent: true, Serve: serve}))
	upload := l.crossOrigin(l.uploads, limit.Route{MaxBody: maxBallot, Serve: serve})
	mux.HandleFunc("POST "+rpc.CastPath, func(w http.ResponseWriter, r *http.Request) {
		watched := *r
		watched.Body = g.path.Upload(r)
		upload.ServeHTTP(w, &watched)
	})
}
