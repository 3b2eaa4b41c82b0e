package gateway

// A gateway value serves in one era. Its successor takes over the port and the limits. After a
// handover it also takes over the ballots' path, with its voters and its run. After a loss it takes
// nothing that came from the log, and nor does it if the ledger has dropped leaves that were yet to be read.

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/gateway/casting"
	"github.com/quorumglass/quorumglass/internal/node/gateway/witness"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/admin"
)

// lasting is what no era changes.
type lasting struct {
	// life outlives any one request, as a bundle must: it holds many voters' ballots.
	life    context.Context
	eras    *erawatch.Watch
	witness *witness.Witness
	key     ed25519.PublicKey
	log     *slog.Logger
	limits  *limits
	metrics *admin.Scope
	// stranded is the last path to have fallen below the horizon, and retire ends the present gateway value.
	stranded atomic.Pointer[casting.Path]
	retire   atomic.Pointer[context.CancelCauseFunc]
}

// A succession serves through the gateway of the present era.
type succession struct{ present atomic.Pointer[serving] }

type serving struct {
	*gateway
	handler http.Handler
}

func (s *succession) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.present.Load().handler.ServeHTTP(w, r)
}

// begin has g serve until its era or ctx ends, and then its successors. It calls halt if one cannot go on.
func (s *succession) begin(ctx context.Context, g *gateway, config Config, halt func(error)) {
	s.present.Store(&serving{g, g.handler(ctx)})
	go g.learnTime()
	go g.trackLedger(g.ledger)
	go g.trackLedger(g.relayed)
	go g.trackLedger(g.watched)
	go g.tend()
	go g.witness.Show(g.ctx, g.era, g.ledger)
	go func() {
		if g.era.AwaitEnd(g.ctx, g.ledger); !g.era.Ended() && context.Cause(g.ctx) != errStranded {
			return
		}
		next := g.successor(config)
		s.begin(ctx, next, config, halt)
		if next.path != g.path {
			next.runPath(halt)
		}
	}()
}

func (g *gateway) successor(config Config) *gateway {
	next := g.enter(config, g.ledger)
	if next.era.LossMs != g.era.LossMs || g.stranded.Load() == g.path {
		g.path.Stop()
		g.metrics.Clear()
		next.path = next.newPath(config)
		return next
	}
	next.ledgerSeen.Store(new(time.Now()))
	next.path = g.path
	next.path.HandOver(next.reach())
	return next
}

// enter builds all that follows from the present era. It is given the client of the era before, or nil.
func (l *lasting) enter(config Config, last *ledgerclient.Client) *gateway {
	g := &gateway{lasting: l, era: l.eras.Present(), clockSet: make(chan struct{})}
	g.genesis, g.network = g.era.Network, g.era.Evidence
	ctx, cancel := g.era.During(g.life)
	ctx, retire := context.WithCancelCause(ctx)
	g.ctx = ctx
	l.retire.Store(&retire)
	context.AfterFunc(ctx, cancel)
	ledger := func(dialer transport.Dialer, followLeader bool) *ledgerclient.Client {
		return g.era.Ledger(ledgerclient.Options{Dialer: dialer, FollowLeader: followLeader, LatestEdition: rules.LatestEdition, Succeeds: last})
	}
	// What is passed on for the public must not go in this gateway's name.
	relay := config.dialer()
	relay.Relay = true
	g.ledger, g.relayed, g.watched = ledger(config.dialer(), true), ledger(relay, false), ledger(relay, true)
	return g
}

func (c Config) dialer() transport.Dialer {
	return transport.Dialer{Identity: c.Identity, Proxy: c.Proxy, Network: c.Network}
}

func (g *gateway) reach() casting.Reach {
	return casting.Reach{Era: g.era, Ledger: g.ledger, Relayed: g.relayed, Timed: g.clockSet}
}

// GetEras needs no replica, so it can point a client on even while the ledger is out.
func (r relay) GetEras(context.Context, *api.GetErasRequest) (*api.GetErasResponse, error) {
	return &api.GetErasResponse{Records: r.network.Eras().Records()}, nil
}

// checkNotLost tells of the reset, if only entries that it lost can have given a poll this number.
func (g *gateway) checkNotLost(id uint64) error {
	lineage, _ := g.network.Eras().Lineage(g.network.Era()) // without one, the ledger's plain refusal stands
	if loss := lineage.LostAt(id); loss != nil {
		return api.Refuse(api.Reason_REASON_NOT_FOUND, "there is no poll %d; if there was one, it was %v", id, &evidence.LostError{Reset: time.UnixMilli(loss.TimeMs())})
	}
	return nil
}
