package impostor

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// patience is for how long a node may be unavailable, as on a crowded machine, before that is its answer.
const patience = 30 * time.Second

// A Gateway calls boxes and replicas under one key. A verdict against a ballot is an error with that reason.
type Gateway struct {
	Signer
	Key      ed25519.PublicKey
	Boxes    *boxclient.Shard
	replicas []apiconnect.IntakeServiceClient
}

// NewGateway keeps its connections until ctx ends.
func NewGateway(ctx context.Context, g *genesis.Genesis, key ed25519.PrivateKey) *Gateway {
	dialer := transport.Dialer{Identity: key}
	url := func(replica int) string { return "https://" + g.Replicas[replica].Address }
	boxes := boxclient.New(g, dialer, url)
	context.AfterFunc(ctx, boxes.Close)
	gateway := &Gateway{Signer: NewSigner(g, key), Key: keyfile.Public(key)}
	gateway.Boxes, _ = boxes.Shard(0) // every network has that one
	for i, replica := range g.Replicas {
		link := dialer.Client(ed25519.PublicKey(replica.Key))
		context.AfterFunc(ctx, link.CloseIdleConnections)
		gateway.replicas = append(gateway.replicas, apiconnect.NewIntakeServiceClient(link, url(i), rpc.ClientOptions()))
	}
	return gateway
}

// NewStranger returns a gateway with a new key, which a request may name as its own.
func NewStranger(ctx context.Context, g *genesis.Genesis) *Gateway {
	_, key, _ := ed25519.GenerateKey(nil) // it fails only with a reader of ours
	return NewGateway(ctx, g, key)
}

// Named is the gateway as a request names it. Nothing calls its URL.
func (g *Gateway) Named() *api.Gateway {
	return &api.Gateway{Key: g.Key, Url: fmt.Sprintf("http://127.0.0.1:1/%x", g.Key[:8])}
}

// Answered repeats a call while its node is unavailable.
func Answered(ctx context.Context, call func() error) error {
	for began := time.Now(); ; {
		err := call()
		if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE || time.Since(began) > patience || sleep.For(ctx, 50*time.Millisecond) != nil {
			return err
		}
	}
}

func firstObjection(verdicts []api.Reason, err error) error {
	if at := slices.IndexFunc(verdicts, func(v api.Reason) bool { return v != api.Reason_REASON_UNSPECIFIED }); at >= 0 {
		return api.Refuse(verdicts[at], "that is the verdict on ballot %d", at)
	}
	return err
}

// Store has one box keep some ballots.
func (g *Gateway) Store(ctx context.Context, keeper uint32, ballots ...[]byte) (held *api.Held, err error) {
	err = Answered(ctx, func() error {
		response, err := g.Boxes.Store(ctx, keeper, &api.StoreRequest{Ballots: ballots})
		held = response.GetHeld()
		return firstObjection(response.GetVerdicts(), err)
	})
	return held, err
}

// Gather has some boxes keep a ballot, and returns the bundle of their words.
func (g *Gateway) Gather(ctx context.Context, job *api.Job, data []byte, keepers ...uint32) (*api.Bundle, error) {
	rows, err := RowsIn(job, data)
	if err != nil {
		return nil, err
	}
	helds := make([]*api.Held, len(keepers))
	for i, keeper := range keepers {
		if helds[i], err = g.Store(ctx, keeper, data); err != nil {
			return nil, err
		}
	}
	return g.Bundle(g.Key, rows, helds...), nil
}

// replica is the last, which is honest in every trial.
func (g *Gateway) replica() apiconnect.IntakeServiceClient { return g.replicas[len(g.replicas)-1] }

// Send gives the ledger a bundle as it is.
func (g *Gateway) Send(ctx context.Context, bundle *api.Bundle) error {
	return Answered(ctx, func() error {
		response, err := g.replica().SubmitBundle(ctx, &api.SubmitBundleRequest{Bundle: bundle})
		return firstObjection(response.GetVerdicts(), err)
	})
}

// Submit signs and sends some rows, with these words of boxes.
func (g *Gateway) Submit(ctx context.Context, rows *api.Bundle, helds ...*api.Held) error {
	return g.Send(ctx, g.Bundle(g.Key, rows, helds...))
}

// SendBeat asks for a beat to be logged at once.
func (g *Gateway) SendBeat(ctx context.Context, beat *api.Beat) error {
	return Answered(ctx, func() error {
		_, err := g.replica().SubmitBeat(ctx, &api.SubmitBeatRequest{Beat: beat, News: true})
		return err
	})
}

// OfferTotal gives one replica a box's word.
func (g *Gateway) OfferTotal(ctx context.Context, replica int, total *api.SubmitTotalRequest) error {
	return Answered(ctx, func() error {
		_, err := g.replicas[replica].SubmitTotal(ctx, total)
		return err
	})
}
