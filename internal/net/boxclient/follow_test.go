package boxclient_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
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

// A teller says some things once it has waited, and then ends its stream.
type teller struct {
	waits time.Duration
	says  []string
	// old makes it a box of version 4.0.
	old   bool
	asked *atomic.Int32
}

func (b teller) FollowClose(ctx context.Context, _ *api.FollowCloseRequest, stream *connect.ServerStream[api.FollowCloseResponse]) error {
	b.asked.Add(1)
	sleep.For(ctx, b.waits)
	for _, text := range b.says {
		stream.Send(&api.FollowCloseResponse{Total: []byte(text)})
	}
	return nil
}

func TestACloseIsFollowedAtTheNextBoxOnlyIfTheFirstFails(t *testing.T) {
	truth := []string{"total", "end"}
	honest := teller{says: truth}
	for name, test := range map[string]struct {
		first, others teller
		// The member finds the news overdue once a second.
		asked          int32
		within         time.Duration
		fails, shunned bool
	}{
		"honest":            {first: teller{waits: 900 * ms, says: truth}, others: honest, asked: 1, within: time.Second + 2*roundTrip},
		"of version 4.0":    {first: teller{old: true}, others: honest, asked: 1, within: 500 * ms},
		"lying":             {first: teller{says: []string{"lie", "end"}}, others: honest, asked: 2, within: 500 * ms},
		"cut short":         {first: teller{says: truth[:1]}, others: honest, asked: 2, within: 500 * ms},
		"repeating itself":  {first: teller{says: []string{"total", "total", "total", "end"}}, others: honest, asked: 2, within: 500 * ms},
		"silent":            {first: teller{waits: time.Hour}, others: honest, asked: 2, within: 1500 * ms, shunned: true},
		"all are late":      {first: teller{waits: time.Hour}, others: teller{waits: 9 * time.Second, says: truth}, asked: 2, within: 11 * time.Second},
		"all lack the poll": {asked: 4, within: time.Second, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, g := memnet.New(roundTrip), &genesis.Genesis{Signers: 3, Replicas: make([]genesis.Replica, 4)}
				t.Cleanup(func() { network.Close(); time.Sleep(time.Hour) })
				g.Shards = make([]genesis.Shard, 1)
				order, asked := boxclient.Carriers(1, 4), new(atomic.Int32)
				for i := range order {
					box, mux := test.others, http.NewServeMux()
					if i == order[0] {
						box = test.first
					}
					if box.asked = asked; !box.old {
						mux.Handle(apiconnect.NewMemberServiceHandler(box, rpc.HandlerOptions()))
					}
					mux.Handle(apiconnect.NewBoxServiceHandler(new(carrier), rpc.HandlerOptions()))
					key, identity, _ := ed25519.GenerateKey(nil)
					g.Shards[0].Boxes = append(g.Shards[0].Boxes, genesis.Box{Key: genesis.Hex(key), Address: fmt.Sprintf("127.255.%d.1:7400", i)})
					listener, _ := network.NewHost().Listen(g.Shards[0].Boxes[i].Address)
					go transport.Serve(t.Context(), transport.NewServer(mux, identity), listener)
				}
				shard, _ := boxclient.New(g, transport.Dialer{Network: network.NewHost().Dial}, nil).Shard(0)
				overdue := make(chan struct{}, 1)
				go func() {
					for pause := time.Second + 3*roundTrip; sleep.For(t.Context(), pause) == nil; pause = time.Second {
						sleep.Wake(overdue)
					}
				}()

				began := time.Now()
				late := time.AfterFunc(2*time.Second, func() {
					if !shard.IsOnlyLate() {
						t.Error("boxes that answer their probes are taken to be out of reach")
					}
				})
				defer late.Stop()
				err := shard.FollowClose(t.Context(), boxclient.Following{
					Request: &api.FollowCloseRequest{Job: 1, WithTotal: true}, Overdue: overdue,
					Hear: func(said *api.FollowCloseResponse) (bool, error) {
						if string(said.Total) == "lie" {
							return false, errors.New("that is false")
						}
						return string(said.Total) == "end", nil
					},
				})
				took, shunned := time.Since(began), shard.Health.Sort(order)[0] != order[0]
				if (err != nil) != test.fails || asked.Load() != test.asked || took > test.within || shunned != test.shunned {
					t.Errorf("after %v and %d boxes it ended with %v; the first is shunned: %v", took, asked.Load(), err, shunned)
				}
			})
		})
	}
}
