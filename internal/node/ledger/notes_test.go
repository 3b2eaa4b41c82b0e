package ledger

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A cuttableLink carries one replica's calls to another, until it is cut.
type cuttableLink struct {
	http.RoundTripper
	whole context.Context
}

func (l cuttableLink) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := l.whole.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(request.Context())
	context.AfterFunc(l.whole, cancel)
	return l.RoundTripper.RoundTrip(request.WithContext(ctx))
}

// docs/ledger.md: reads are linearizable, except of what can never change. The notes that come with a
// final poll do change, and decide whether its result says that voters may have been shut out.
func TestBugAFinalPollsNotesAreReadStale(t *testing.T) {
	t.Parallel()
	const cutOff = 2
	c := newCluster(t, 3, nil)
	whole, cut := context.WithCancel(c.ctx)
	defer cut()
	for i, r := range c.replicas {
		r.stop()
		r.adjust = func(cfg *replica.Config) {
			dial := cfg.NewClient
			cfg.NewClient = func(peer ed25519.PublicKey) *http.Client {
				client := dial(peer)
				if i == cutOff || peer.Equal(ed25519.PublicKey(c.genesis.Replicas[cutOff].Key)) {
					client.Transport = cuttableLink{client.Transport, whole}
				}
				return client
			}
		}
	}
	for i := range c.replicas {
		c.start(i)
	}
	c.settle()
	c.register(3)

	// One gateway releases the poll, and the other lapses with voters in line.
	sound, silent, spec := newKey(), newKey(), c.spec(c.now().Add(time.Minute))
	for i, key := range []ed25519.PrivateKey{sound, silent} {
		spec.Gateways = append(spec.Gateways, &api.Gateway{Key: keyfile.Public(key), Url: fmt.Sprint("https://g", i), Address: fmt.Sprintf("g%d:1", i)})
	}
	p := c.request(spec).makeKey()
	p.vote([]uint64{1, 0, 0, 0}, 0)
	release := seal.NewNetwork(c.genesis).Release(sound, p.job, 0, time.UnixMilli(p.job.Keyed.TimeMs))
	gateway := c.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: sound}})
	for i := range c.replicas {
		must(only(c.world, i, c.client.GetJob, &api.GetJobRequest{Id: p.job.Id}))
		must(only(c.world, i, gateway.KeepHolds, &api.KeepHoldsRequest{Released: []*api.KeepHoldsRequest_Released{{Job: p.job.Id, Release: release}}}))
	}
	p.close()
	c.accept(p.shareBy(1))
	c.accept(p.shareBy(2))
	c.accept(p.publish(1, 0, 0, 0))
	ask := &api.GetJobRequest{Id: p.job.Id, WithProof: true}
	must(only(c.world, cutOff, c.client.GetJob, ask))

	cut()
	eventually(t, "the replica knows that it is cut off", func() bool { return c.status(cutOff).GetLeader() == 0 })
	must(only(c.world, 0, c.client.Submit, c.signed(silent, &api.Write{Action: &api.Write_CountLine{CountLine: &api.CountLine{Job: p.job.Id, Ballots: 40}}}, nil)))

	signs := func(response *api.GetJobResponse) seal.ShutOut {
		var notes []*api.LeftInLine
		if response.Notes != nil {
			for _, event := range c.events(response.Notes) {
				notes = append(notes, event.GetLeftInLine())
			}
		}
		return seal.Examine(response.Job, notes)
	}
	fresh := signs(must(only(c.world, 0, c.client.GetJob, ask)))
	response, err := c.client.GetJob(hedge.Pin(c.ctx, cutOff), ask)
	if err != nil {
		return // it may say that it cannot tell
	}
	if later := signs(response); later.LeftInLine != fresh.LeftInLine {
		t.Errorf("one read shows %d voters left in line (warning: %v), and a later read shows %d (warning: %v)",
			fresh.LeftInLine, fresh.Possible(), later.LeftInLine, later.Possible())
	}
}
