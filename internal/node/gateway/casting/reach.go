package casting

import (
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/gateway/bundler"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A Reach is how a gateway talks to the replicas of one era.
type Reach struct {
	Era *erawatch.Era
	// Ledger dials with the gateway's identity.
	Ledger *ledgerclient.Client
	// Relayed is for the questions that strangers can bring about, so that those hold up no bundle or beat.
	Relayed *ledgerclient.Client
	// Timed is closed once Ledger knows the time.
	Timed <-chan struct{}
}

// keepers is all of a path that a handover replaces.
type keepers struct {
	Reach
	// boxes is for stores. Auditors' downloads have connections of their own.
	boxes, archive *boxclient.Client
}

func (e *env) keepers() *keepers { return e.present.Load() }

func (e *env) enter(r Reach) (last *keepers) {
	dial := func() *boxclient.Client { return boxclient.New(r.Era.Network, e.Dialer, r.Ledger.Pool.URL) }
	return e.present.Swap(&keepers{Reach: r, boxes: dial(), archive: dial()})
}

func (e *env) forBundler() bundler.Keepers {
	k := e.keepers()
	return bundler.Keepers{Era: k.Era, Ledger: k.Ledger, Boxes: k.boxes}
}

func (k *keepers) close() {
	k.boxes.Close()
	k.archive.Close()
}

// HandOver has the path go on in an era whose log continues this one's. It keeps its voters
// and its run. Ballots that are under way are stored again, since only that era's words now count.
func (p *Path) HandOver(next Reach) {
	p.amending.Lock()
	defer p.amending.Unlock()
	p.env.enter(next).close()
	first, _ := next.Era.Evidence.Settings(nil) // with no proof, nothing can fail
	p.takeSettings(first, nil)
	p.env.follower.HandOver(next.Ledger)
	go p.discover()
	go p.proveSettings(p.env.keepers())
}

// proveSettings fetches what shows voters the settings with which an era began.
func (p *Path) proveSettings(k *keepers) {
	ctx, stop := k.Era.During(p.env.ctx)
	defer stop()
	for p.hearSettings(ctx, k) != nil && sleep.For(ctx, p.env.Retry) == nil {
	}
}

// Stop ends the path's work at once.
func (p *Path) Stop() { p.stop() }

// discover looks for open polls at the present era's replicas.
func (p *Path) discover() {
	k := p.env.keepers()
	ctx, stop := k.Era.During(p.env.ctx)
	defer stop()
	select {
	case <-p.started:
		if p.polls.discover(ctx, k, p.desk.open); p.polls.discovery().Load() {
			p.knowsPolls.Store(true)
			p.review()
			p.polls.recallElections(ctx, k)
		}
	case <-ctx.Done():
	}
}
