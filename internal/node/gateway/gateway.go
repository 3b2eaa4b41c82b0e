// Package gateway is the node that faces the public. It gathers ballots into
// batches, has a threshold of a job's members certify each, hands them to the
// ledger, and returns receipts. It passes the rest of the API on to the ledger.
//
// A gateway holds no key and keeps nothing that it cannot fetch again. Killing
// one loses only requests under way, which their senders repeat elsewhere.
package gateway

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"net/url"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/gateway/members"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// DefaultRate suits a client address that a whole office or carrier shares.
const DefaultRate = 200

// Config is a gateway's settings.
type Config struct {
	Genesis  *genesis.Genesis
	Identity ed25519.PrivateKey
	// Listener serves the public, and Members the operators.
	Listener, Members net.Listener
	// Advertise is the address for members that polls list for this gateway, if the genesis does not.
	Advertise string
	// Ledgers, if set, are the replicas' addresses in the genesis file's order.
	Ledgers []string
	Proxy   *url.URL

	// CertFile and KeyFile, if set, make the gateway serve HTTPS.
	CertFile, KeyFile string
	// Rate is the requests a second allowed to one client; zero means no limit.
	Rate float64
	// ClientHeader names the header in which a reverse proxy gives the client's address.
	ClientHeader string

	Log     *slog.Logger
	Metrics prometheus.Registerer
	// Ready is handed the gateway's readiness check.
	Ready func(check func() error)
}

type gateway struct {
	// ctx outlives any one request, as a batch must: it holds many voters' ballots.
	ctx     context.Context
	genesis *genesis.Genesis
	network records.Network
	log     *slog.Logger
	metrics *metrics

	// Each has its own connections, so that what the public asks of the ledger
	// cannot hold up a batch.
	ledger, relayed, watched *ledgerclient.Client
	relayTurn                atomic.Uint64
	ledgerSeen               atomic.Pointer[time.Time]

	lanes      *lanes
	congestion congestion
	priority   priority
	backlog    backlog
	members    *members.Hub
	reader     *members.Reader

	verifying, held, standing, queued, lookingUp slots
}

// Limits on work under way. Beyond them, requests are refused as Overloaded.
const (
	maxHeld = 8192 // ballots, 450 MB at most
	// These are for one client address; all together may have twice as many.
	maxRelaying = 1500
	maxWatching = 750
)

// maxLookingUp is how many voters' receipts are asked of the ledger at a time. A backlog
// that misses a close is thousands of such questions, just when the shares must get through.
const maxLookingUp = 32

// ballastSize is memory that the collector counts and nothing touches. A
// gateway keeps a few megabytes and throws away 100 KB a ballot, so without it
// there would be a collection for every batch or two.
const ballastSize = 64 << 20

const (
	statusEvery  = 500 * time.Millisecond
	checkEvery   = 130 * time.Millisecond
	unreadyAfter = 5 * time.Second
)

// Run serves until ctx ends, and then finishes the requests under way.
func Run(ctx context.Context, config Config) error {
	network, err := records.NewNetwork(config.Genesis)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(make([]byte, ballastSize))
	work, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	dialer := transport.Dialer{Proxy: config.Proxy}
	ledger := func(followLeader bool) *ledgerclient.Client {
		return ledgerclient.New(config.Genesis, ledgerclient.Options{Dialer: dialer, Addresses: config.Ledgers, FollowLeader: followLeader})
	}
	g := &gateway{
		ctx:       work,
		genesis:   config.Genesis,
		network:   network,
		log:       config.Log,
		metrics:   newMetrics(config.Metrics),
		ledger:    ledger(true),
		relayed:   ledger(false),
		watched:   ledger(true),
		verifying: make(slots, runtime.GOMAXPROCS(0)),
		held:      make(slots, maxHeld),
		standing:  make(slots, maxHeld/2),
		queued:    make(slots, maxHeld),
		lookingUp: make(slots, maxLookingUp),
	}
	g.lanes = newLanes(g)
	g.serveMembers(config, nil)

	server := transport.NewServer(g.handler(ctx, config), nil)
	if config.CertFile != "" || config.KeyFile != "" {
		if server.TLSConfig, err = publicTLS(config.CertFile, config.KeyFile, config.Log); err != nil {
			return err
		}
	}
	for _, client := range []*ledgerclient.Client{g.ledger, g.relayed, g.watched} {
		defer client.Close()
		go g.trackLedger(client)
	}
	go g.checkReplicas()
	go g.lanes.sweep()
	config.Ready(g.ready)
	g.log.Info("gateway serving", "address", config.Listener.Addr().String(), "https", server.TLSConfig != nil)
	return transport.Serve(ctx, server, config.Listener)
}

// trackLedger keeps a client's idea of the leader, the time and the replicas'
// addresses fresh.
func (g *gateway) trackLedger(client *ledgerclient.Client) {
	for {
		if status, err := client.Status(g.ctx); err == nil && ledgerclient.Serving(status) {
			g.ledgerSeen.Store(new(time.Now()))
		} else if err != nil && g.ctx.Err() == nil {
			g.log.Warn("cannot reach the ledger", "err", err)
		}
		if sleep.For(g.ctx, statusEvery) != nil {
			return
		}
	}
}

// checkReplicas finds a paused replica before a request has to. Relayed calls go
// to every replica in turn, so there all are checked. In an outage it watches for
// the first to return, for which a backlog of batches is waiting.
func (g *gateway) checkReplicas() {
	for sleep.For(g.ctx, checkEvery) == nil {
		for i := range g.relayed.Pool.Len() {
			g.relayed.Pool.Check(i)
		}
		out := g.ledger.Pool.Out()
		if g.backlog.noteLedger(out); out {
			g.congestion.foresee() // even a gateway with no batches of its own knows that others' are stuck
		}
		g.ledger.Check()
		g.watched.Check()
	}
}

// ledgerSilent reports whether the ledger has missed a turn to show that it serves.
// That is known sooner than that every replica is out, and at once after a pause.
func (g *gateway) ledgerSilent() bool {
	seen := g.ledgerSeen.Load()
	return seen != nil && time.Since(*seen) > 2*statusEvery
}

func (g *gateway) ready() error {
	if seen := g.ledgerSeen.Load(); seen == nil || time.Since(*seen) > unreadyAfter {
		return errors.New("no ledger with a quorum is in reach")
	}
	return nil
}

// slots bounds how many of something are under way.
type slots chan struct{}

func (s slots) try() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s slots) wait() { s <- struct{}{} }

func (s slots) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slots) release() { <-s }
