package casting_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"image"
	"image/png"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
)

// pictured opens a poll with 240 KB of details, which has a ballot.
func (r *rig) pictured(closesIn time.Duration) *poll {
	noise, picture := image.NewGray(image.Rect(0, 0, 400, 300)), new(bytes.Buffer)
	rand.Read(noise.Pix)
	png.Encode(picture, noise)
	spec := r.Spec(closesIn)
	details := must(organising.Describe(spec, &api.Details{Logo: picture.Bytes(), Options: []*api.Details_Option{{Picture: picture.Bytes()}}}))
	p := &poll{r.Open(must(organising.New(r.Client).RequestWithDetails(r.Context(), r.Treasury, spec, details))), r}
	must(p.Vote(0, voting.Answer{0}))
	return p
}

// A crowd asks for a poll's details 10 s before its close.
func TestSlowDetailsWarnOnlyIfTheGatewaysLinkIsFull(t *testing.T) {
	const crowd, share = 24, 15_000
	for name, c := range map[string]struct {
		thin  func(gateway *memnet.Host, readers, replicas []*memnet.Host)
		queue time.Duration
		warns bool
	}{
		"a queue at the gateway's link": {func(*memnet.Host, []*memnet.Host, []*memnet.Host) {}, 2 * roundTrip, true},
		"turns at the gateway's link": {func(gateway *memnet.Host, readers, replicas []*memnet.Host) {
			// This is what the crowd leaves of it. Simulated connections take turns by whole writes, so sharing one link would fail the knocks too.
			gateway.SetRate(8*share, replicas...)
			for _, host := range readers {
				host.SetRate(share, gateway)
			}
		}, 0, true},
		"the readers' links, and one replica's": {func(gateway *memnet.Host, readers, replicas []*memnet.Host) {
			for _, host := range append(readers, replicas[2]) {
				host.SetRate(share, gateway)
			}
		}, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			var queue atomic.Int64
			queued := func(_ *bubble.Node, c *gateway.Config) {
				dial := c.Network
				c.Network = func(ctx context.Context, address string) (net.Conn, error) {
					time.Sleep(time.Duration(queue.Load()))
					return dial(ctx, address)
				}
			}
			run(t, bubble.Config{Gateways: 1, Gateway: queued}, func(r *rig) {
				p := r.pictured(20 * time.Second)
				var readers, replicas []*memnet.Host
				for range crowd {
					readers = append(readers, r.Net.NewHost())
				}
				for _, replica := range r.Replicas {
					replicas = append(replicas, replica.Host)
				}
				p.at(-10 * time.Second)
				queue.Store(int64(c.queue))
				c.thin(r.Gateways[0].Host, readers, replicas)
				for _, host := range readers {
					dial := func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) }
					g := must(client.NewGateway(r.Genesis.Gateways[0].URL, &http.Client{Transport: &http.Transport{DialContext: dial}}))
					go g.Ledger.GetBlobs(r.Context(), &api.GetBlobsRequest{Hashes: [][]byte{p.Job.Spec().DetailsHash}})
				}
				if warns := r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed.Warns(); warns != c.warns {
					r.t.Errorf("the seal warns: %v", warns)
				}
			})
		})
	}
}
