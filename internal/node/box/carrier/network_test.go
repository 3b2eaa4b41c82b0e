package carrier_test

// These tests run real nodes on simulated time. This file has what they share.

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A network is in edition 5, and has three keepers and one shard whose boxes run apart. Its first poll's carrier is box 2.
type network struct {
	*bubble.Network
	t             *testing.T
	carrier, next *bubble.Node
	disks         [3]*disktest.Disk
}

func withNetwork(t *testing.T, operators int, test func(*testing.T, *network)) {
	t.Parallel()
	n := &network{disks: [3]*disktest.Disk{disktest.New(), disktest.New(), disktest.New()}}
	config := bubble.Config{Replicas: 3, Shards: 1, Operators: operators, Genesis: func(g *genesis.Genesis) { g.Edition = genesis.FifthEdition }}
	config.Box = func(node *bubble.Node, c *box.Config) {
		if c.Identity != nil { // as only a box that runs apart has by now
			c.Disk = n.disks[node.Index]
		}
	}
	bubble.Run(t, config, func(t *testing.T, bubbled *bubble.Network) {
		n.Network, n.t, n.carrier, n.next = bubbled, t, bubbled.Boxes[1], bubbled.Boxes[2]
		test(t, n)
	})
}

// count adds up one of the boxes' metrics.
func (n *network) count(metric string) (sum int) {
	for _, node := range n.Boxes {
		sum += int(node.Metric("quorumglass_box_" + metric))
	}
	return sum
}

func (n *network) vote(p *bubble.Poll, serial uint32) {
	if _, err := p.Vote(serial, voting.Answer{1}); err != nil {
		n.t.Errorf("voter %d: %v", serial, err)
	}
}

// wantResult audits a poll in which all votes were for the second option, and returns how long its key and its tally took.
func (n *network) wantResult(p *bubble.Poll, votes uint64) (key, tally time.Duration) {
	n.t.Helper()
	result := p.Result()
	if !slices.Equal(result.Counts, []uint64{0, votes, 0}) {
		n.t.Errorf("the counts are %v", result.Counts)
	}
	if report, err := audit.Live(n.Context(), n.Client, p.ID, audit.Options{}); err != nil || !report.Established {
		n.t.Errorf("the audit gave %+v, %v", report, err)
	}
	job := result.Job
	return time.Duration(job.Keyed.TimeMs-job.Drawn.TimeMs) * time.Millisecond, time.Duration(job.Final.TimeMs-job.Closed.TimeMs) * time.Millisecond
}

// shardAs returns a client of the boxes, on a machine of its own.
func (n *network) shardAs(identity ed25519.PrivateKey) *boxclient.Shard {
	boxes := boxclient.New(n.Genesis, transport.Dialer{Identity: identity, Network: n.Net.NewHost().Dial}, nil)
	n.t.Cleanup(boxes.Close)
	return must(boxes.Shard(0))
}

// deal makes a new dealing in the name of an operator.
func (n *network) deal(job *api.Job, operator *bubble.Node) boxclient.Delivery {
	identity, request := must(operator.Identity()), new(api.GetBlobsRequest)
	for _, member := range job.Drawn.Committee {
		request.Hashes = append(request.Hashes, member.Key.Hash)
	}
	var keys []*bfv.OperatorKey
	for _, blob := range must(n.Ledger.GetBlobs(n.Context(), request)).Blobs {
		keys = append(keys, must(bfv.ParseOperatorKeyFor(bfv.V3, bfv.Toy, blob)))
	}
	crypto := must(records.Network{ID: n.Genesis.ID(), Profile: bfv.Toy}.Job(job))
	dealing := must(crypto.Deal(job.MemberNumber(identity.Public().(ed25519.PublicKey)), must(records.SeatKeys(bfv.Toy, job.Spec(), keys))))
	hash := sha256.Sum256(dealing)
	write := &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: job.Id, Hash: hash[:]}}}
	return boxclient.Delivery{Job: job.Id, Write: must(records.SignWrite(identity, n.Genesis.ID(), time.Now().Add(time.Minute), write)), Attachment: dealing}
}

// A liar takes the place of the carrier's box. It passes every probe, and refuses every piece that another box would store with it.
type liar struct {
	apiconnect.UnimplementedWorkServiceHandler
	apiconnect.UnimplementedBoxServiceHandler
	carry func(ctx context.Context, say func(*api.CarryResponse) error) error
}

func (l liar) GetBoxStatus(context.Context, *api.GetBoxStatusRequest) (*api.GetBoxStatusResponse, error) {
	return &api.GetBoxStatusResponse{Level: true}, nil
}

func (l liar) Carry(ctx context.Context, _ *api.CarryRequest, stream *connect.ServerStream[api.CarryResponse]) error {
	return l.carry(ctx, stream.Send)
}

func (l liar) StoreWork(_ context.Context, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
	return &api.StoreWorkResponse{Verdicts: slices.Repeat([]api.Reason{api.Reason_REASON_BAD_PROOF}, len(request.Pieces))}, nil
}

type fakeBox interface {
	apiconnect.WorkServiceHandler
	apiconnect.BoxServiceHandler
}

func (n *network) replaceCarrier(with fakeBox) {
	n.carrier.Kill()
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewWorkServiceHandler(with, rpc.HandlerOptions()))
	mux.Handle(apiconnect.NewBoxServiceHandler(with, rpc.HandlerOptions()))
	n.Add("box", n.carrier.Index, func(ctx context.Context, p *bubble.Process) error {
		listener := must(p.Host.Listen(n.Genesis.Shards[0].Boxes[p.Index].Address))
		return transport.Serve(ctx, transport.NewServer(mux, must(p.Identity())), listener)
	}).Start()
}
