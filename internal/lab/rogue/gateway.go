package rogue

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// The polls of Gateway.
const (
	liedTo  = iota // each of its voters is told one of the lies about a ballot
	crowded        // its ballots are hoarded
)

// A gateway is dishonest in many ways, each at an address of its own. Every voter
// has a new client, which has not yet learned whom to shun, and asks it first.
type gateway struct {
	*trial.Trial
	scene *lab.Scene
	// ready is closed once the fields below are set.
	ready   chan struct{}
	seized  *impostor.Gateway
	targets [crowded + 1]*target
	casting []*liar
	hoarder *liar

	mu      sync.Mutex
	liars   []*liar
	receipt *api.Receipt // a true one, of some other ballot
}

// Gateway adds one dishonest gateway to two honest ones.
func Gateway(profile string) *trial.Trial {
	const closes = 15
	g := &gateway{ready: make(chan struct{})}
	g.Trial = trial.New("dishonest-gateway", profile, polls(2, 30, closes))
	g.Workload.Network.Gateways++ // whose key the liar has
	g.Script.Play, g.Script.Cast = g.play, g.cast
	return g.Trial
}

func (g *gateway) newLiar(tell lie) *liar {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.liars = append(g.liars, newLiar(g.scene.Network.GatewayURLs()[0], tell))
	return g.liars[len(g.liars)-1]
}

func (g *gateway) play(ctx context.Context, scene *lab.Scene) (err error) {
	g.scene, g.Review = scene, g.review
	g.seized, err = poseAsGateway(ctx, scene)
	if err != nil {
		return err
	}
	for poll := range g.targets {
		if g.targets[poll], err = newTarget(ctx, scene, poll); err != nil {
			return err
		}
	}
	for _, l := range g.ballotLies() {
		g.casting = append(g.casting, g.newLiar(l.tell))
	}
	hoard := &hoard{full: make(chan struct{}), spent: make(chan struct{})}
	g.hoarder = g.newLiar(swallowing(hoard.take))
	close(g.ready)

	var group errgroup.Group
	group.Go(func() error { return hoard.storeInVain(ctx, g.Trial, g.seized) })
	group.Go(func() error { return g.storeFalseBallots(ctx, g.targets[liedTo], g.targets[crowded]) })
	group.Go(func() error { return g.bendBundle(ctx, g.targets[liedTo], g.targets[crowded]) })
	group.Go(func() error { return g.forgeBeats(ctx, g.targets[liedTo]) })
	group.Go(func() error { return g.lieToReaders(ctx) })
	return group.Wait()
}

func (g *gateway) review(j *check.Judgement) {
	for _, l := range g.liars {
		l.stop()
	}
	lies := g.ballotLies()
	for i, l := range g.casting {
		var voters, counted int
		for serial := i; serial < j.Polls[liedTo].Voters; serial += len(lies) {
			if voters++; j.Polls[liedTo].Acknowledged[serial].Receipt != "" {
				counted++
			}
		}
		g.Expect(l.told.Load() > 0 && counted > 0, "it "+lies[i].name, "%d times; %d of its %d voters got a true receipt in time", l.told.Load(), counted, voters)
	}
	expectAudited(g.Trial, j.Polls)
}

// client returns a new client whose gateway number place is a liar. With no
// honest gateways, that is its only one.
func (g *gateway) client(l *liar, place uint64, honest ...string) (*client.Client, error) {
	urls := slices.Insert(honest, int(place%uint64(len(honest)+1)), l.URL)
	return client.New(client.Config{
		Genesis: g.scene.Network.Genesis, Gateways: urls, CastViaGateways: true,
		HTTPClient: &http.Client{Transport: new(http.Transport)},
	})
}

func (g *gateway) cast(ctx context.Context, data []byte) (*api.Receipt, error) {
	select {
	case <-g.ready:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	header, err := ballot.PeekHeader(data)
	if err != nil {
		return nil, err
	}
	l := g.hoarder
	if header.Poll == g.targets[liedTo].Number {
		l = g.casting[int(header.Credential.Serial)%len(g.casting)]
	}
	c, err := g.client(l, header.Poll, honestURLs(g.scene)...) // the job's home gateway
	if err != nil {
		return nil, err
	}
	defer c.Close()
	receipt, err := voting.New(c).Cast(ctx, data)
	if err == nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.receipt = receipt
	}
	return receipt, err
}
