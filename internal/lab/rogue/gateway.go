package rogue

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// The polls of Gateway.
const (
	liedTo  = iota // each of its voters is told one of the lies about a ballot
	crowded        // its ballots are used to fill the members' quotas
)

// A gateway is dishonest in many ways, each at an address of its own. Every voter
// has a new client, which has not yet learned whom to shun, and asks it first.
type gateway struct {
	*trial.Trial
	scene *lab.Scene
	// ready is closed once the fields below are set.
	ready   chan struct{}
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
	hub, err := poseAsGateway(ctx, scene)
	if err != nil {
		return err
	}
	for poll := range g.targets {
		if g.targets[poll], err = newTarget(ctx, scene, hub, poll); err != nil {
			return err
		}
	}
	for _, l := range g.ballotLies() {
		g.casting = append(g.casting, g.newLiar(l.tell))
	}
	hoard := &hoard{target: g.targets[crowded], full: make(chan struct{}), spent: make(chan struct{})}
	g.hoarder = g.newLiar(swallowing(hoard.take))
	close(g.ready)

	var group errgroup.Group
	group.Go(func() error { return hoard.fillQuotas(ctx, g.Trial) })
	group.Go(func() error { return g.offerFalseSums(ctx, g.targets[liedTo], g.targets[crowded]) })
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
	for _, p := range j.Polls {
		g.Expect(p.Complete(), "the poll completes", "with %d of %d ballots", len(p.Acknowledged), p.Voters)
	}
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
	credential, err := ballot.Peek(data)
	if err != nil {
		return nil, err
	}
	l := g.hoarder
	if credential.Job == g.targets[liedTo].Number {
		l = g.casting[int(credential.Serial)%len(g.casting)]
	}
	c, err := g.client(l, credential.Job, honestURLs(g.scene)...) // the job's home gateway
	if err != nil {
		return nil, err
	}
	defer c.Close()
	receipt, err := c.Cast(ctx, data)
	if err == nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.receipt = receipt
	}
	return receipt, err
}

// offerFalseSums has a true certificate from t honest members, and bends it.
func (g *gateway) offerFalseSums(ctx context.Context, t, other *target) error {
	data, verified, err1 := t.validBallot(0)
	stuffed, err2 := t.thousandVotes()
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	batch, sum, err1 := t.batchOf(data, verified)
	signatures, err2 := t.certifyHonestly(ctx, data)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	err := batch.VerifyCertificate(t.Job.Members(), trial.Threshold, signatures)
	g.Expect(err == nil, "it gets a true certificate for an accomplice's ballot", "%d signatures", len(signatures))
	g.ExpectRefusal("the certificate, with a sum of 1,000 votes", t.submit(ctx, batch, stuffed, signatures...), badCertificate)
	g.ExpectRefusal("the certificate, replayed in another poll", other.submit(ctx, batch, sum, signatures...), badCertificate)
	g.ExpectRefusal("the certificate, with one signature too few", t.submit(ctx, batch, sum, signatures[1:]...), badCertificate)
	for _, forgery := range []struct {
		what   string
		change func(*ballot.Batch)
	}{
		{"a higher weight", func(b *ballot.Batch) { b.Entries[0].Weight++ }},
		{"another voter's serial", func(b *ballot.Batch) { b.Entries[0].Serial-- }},
	} {
		changed := batch
		changed.Entries = slices.Clone(batch.Entries)
		forgery.change(&changed)
		g.ExpectRefusal("the certificate, with "+forgery.what, t.submit(ctx, changed, sum, signatures...), badCertificate)
	}
	batch.SumDigest = stuffed.Digest()
	g.ExpectRefusal("the certificate, changed to name the false sum", t.submit(ctx, batch, stuffed, signatures...), badCertificate)
	return nil
}
