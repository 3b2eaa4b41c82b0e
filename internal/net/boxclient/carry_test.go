package boxclient_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const ms, roundTrip = time.Millisecond, 40 * time.Millisecond

type (
	say      = func(api.CarryResponse_Step)
	carrying = func(context.Context, say) error
)

// A carrier notes when each piece has arrived.
type carrier struct {
	apiconnect.UnimplementedWorkServiceHandler
	apiconnect.UnimplementedBoxServiceHandler
	carry carrying

	mu      sync.Mutex
	arrived []time.Time
}

func (c *carrier) GetBoxStatus(context.Context, *api.GetBoxStatusRequest) (*api.GetBoxStatusResponse, error) {
	return new(api.GetBoxStatusResponse), nil
}

func (c *carrier) Carry(ctx context.Context, _ *api.CarryRequest, stream *connect.ServerStream[api.CarryResponse]) error {
	c.mu.Lock()
	c.arrived = append(c.arrived, time.Now())
	c.mu.Unlock()
	return c.carry(ctx, func(step api.CarryResponse_Step) { stream.Send(&api.CarryResponse{Step: step}) })
}

func (c *carrier) serve(ctx context.Context, host *memnet.Host, address string, identity ed25519.PrivateKey) {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewWorkServiceHandler(c, rpc.HandlerOptions()))
	mux.Handle(apiconnect.NewBoxServiceHandler(c, rpc.HandlerOptions()))
	listener, _ := host.Listen(address)
	go transport.Serve(ctx, transport.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w, r = rpc.Quietly(w, r)
		rpc.ReportProgress(w, r)
		mux.ServeHTTP(w, r)
	}), identity), listener)
}

// works says what an honest carrier does, for so long.
func works(d time.Duration) carrying {
	return func(ctx context.Context, say say) error {
		for began := time.Now(); time.Since(began) < d && ctx.Err() == nil; {
			say(api.CarryResponse_STEP_CHECKED)
			sleep.For(ctx, min(boxclient.NextSign(nil, time.Since(began)), d-time.Since(began)))
		}
		say(api.CarryResponse_STEP_TAKEN)
		return nil
	}
}

func fallsSilent(steps ...api.CarryResponse_Step) carrying {
	return func(ctx context.Context, say say) error {
		for _, step := range steps {
			say(step)
		}
		return sleep.For(ctx, time.Hour)
	}
}

func refuses(reason api.Reason) carrying {
	return func(context.Context, say) error { return api.Refuse(reason, "so it says") }
}

func TestAPieceGoesToTheNextBoxOnlyWithoutProgress(t *testing.T) {
	const patience, received = 150*ms + 2*roundTrip, api.CarryResponse_STEP_RECEIVED
	const nextBox = 4 * roundTrip // three of them to connect
	for name, test := range map[string]struct {
		// first is what the preferred box does, and others what the others do, if they do not take the piece at once.
		first, others carrying
		paused        bool
		uploadTakes   time.Duration
		// asked is how many boxes get the piece, and within how soon Carry ends.
		asked  int
		within time.Duration
		want   api.Reason
	}{
		"quick":          {first: works(0), asked: 1, within: roundTrip},
		"busy":           {first: works(1900 * ms), asked: 1, within: 1900*ms + roundTrip},
		"on a thin link": {first: works(0), uploadTakes: 5 * time.Second, asked: 1, within: 6 * time.Second},
		"paused":         {paused: true, asked: 1, within: patience + nextBox},
		"silent":         {first: fallsSilent(received), asked: 2, within: roundTrip + patience + nextBox},
		"stuck":          {first: fallsSilent(received, 0), asked: 2, within: patience + nextBox},
		"busy for good":  {first: works(time.Hour), asked: 2, within: roundTrip + 2*time.Second + nextBox},
		"all are busy":   {first: works(time.Minute), others: works(time.Minute), asked: 2, within: time.Minute + roundTrip},
		"too late":       {first: refuses(api.Reason_REASON_TOO_LATE), asked: 1, within: roundTrip, want: api.Reason_REASON_TOO_LATE},
		"one says false": {first: refuses(api.Reason_REASON_BAD_PROOF), asked: 2, within: roundTrip + nextBox},
		"two say false":  {first: refuses(api.Reason_REASON_BAD_PROOF), others: refuses(api.Reason_REASON_BAD_PROOF), asked: 2, within: roundTrip + nextBox, want: api.Reason_REASON_BAD_PROOF},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, g := memnet.New(roundTrip), &genesis.Genesis{Signers: 2, Replicas: make([]genesis.Replica, 3)}
				t.Cleanup(func() { network.Close(); time.Sleep(time.Hour) })
				if g.Shards = make([]genesis.Shard, 1); test.others == nil {
					test.others = works(0)
				}
				boxes, hosts := []*carrier{{carry: test.others}, {carry: test.first}, {carry: test.others}}, []*memnet.Host{}
				for i, box := range boxes {
					key, identity, _ := ed25519.GenerateKey(nil)
					g.Shards[0].Boxes = append(g.Shards[0].Boxes, genesis.Box{Key: genesis.Hex(key), Address: fmt.Sprintf("127.255.%d.1:7400", i)})
					hosts = append(hosts, network.NewHost())
					box.serve(t.Context(), hosts[i], g.Shards[0].Boxes[i].Address, identity)
				}
				member, piece := network.NewHost(), boxclient.Delivery{Job: 1, Attachment: make([]byte, 200<<10)}
				shard, _ := boxclient.New(g, transport.Dialer{Network: member.Dial}, nil).Shard(0)
				if err := shard.Connect(t.Context(), piece.Job); err != nil {
					t.Fatal(err)
				}
				if hosts[1].SetPaused(test.paused); test.uploadTakes > 0 {
					member.SetRate(len(piece.Attachment)/int(test.uploadTakes.Seconds()), hosts...)
				}

				began := time.Now()
				err := shard.Carry(t.Context(), piece)
				asked := slices.DeleteFunc(boxes, func(box *carrier) bool {
					box.mu.Lock()
					defer box.mu.Unlock()
					return len(box.arrived) == 0
				})
				if took := time.Since(began); api.ReasonOf(err) != test.want || len(asked) != test.asked || took > test.within {
					t.Errorf("after %v, %d boxes had the piece, and it ended with %v", took, len(asked), err)
				}
			})
		})
	}
}
