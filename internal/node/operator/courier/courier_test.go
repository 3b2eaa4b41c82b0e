package courier_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A rig is a network of edition 5 on simulated time, which sees and steers its operators' connections.
type rig struct {
	*bubble.Network
	t          *testing.T
	registries sync.Map
	// detours has, by address, where operators get to instead.
	detours sync.Map
	// open has, for each connection that an operator holds, the address that it dialled.
	open sync.Map
}

type notedConn struct {
	net.Conn
	rig *rig
}

func (c *notedConn) Close() error {
	c.rig.open.Delete(c)
	return c.Conn.Close()
}

func play(t *testing.T, shards int, test func(*rig)) { playAt(t, shards, 20*time.Millisecond, test) }

func playAt(t *testing.T, shards int, roundTrip time.Duration, test func(*rig)) {
	r := new(rig)
	config := bubble.Config{Replicas: 3, Shards: shards, RoundTrip: roundTrip}
	config.Genesis = func(g *genesis.Genesis) { g.Edition = genesis.FifthEdition }
	config.Operator = func(node *bubble.Node, c *operator.Config) {
		r.registries.Store(node, c.Metrics)
		dial := c.Network
		c.Network = func(ctx context.Context, address string) (net.Conn, error) {
			to, _ := r.detours.LoadOrStore(address, address)
			conn, err := dial(ctx, to.(string))
			if err != nil {
				return nil, err
			}
			noted := &notedConn{conn, r}
			r.open.Store(noted, address)
			return noted, nil
		}
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		r.t, r.Network = t, n
		test(r)
	})
}

// count adds up one of the operators' counters.
func (r *rig) count(name string) (sum float64) {
	for _, registry := range r.registries.Range {
		for _, family := range must(registry.(*prometheus.Registry).Gather()) {
			for _, metric := range family.Metric {
				if family.GetName() == "quorumglass_operator_"+name+"_total" {
					sum += metric.Counter.GetValue()
				}
			}
		}
	}
	return sum
}

// connections counts those that operators have.
func (r *rig) connections() (toReplicas, toBoxes int) {
	for _, address := range r.open.Range {
		if slices.ContainsFunc(r.Genesis.Replicas, func(replica genesis.Replica) bool { return replica.Address == address }) {
			toReplicas++
		} else {
			toBoxes++
		}
	}
	return toReplicas, toBoxes
}

func (r *rig) addressOf(box *bubble.Node) string { return r.Genesis.Shards[0].Boxes[box.Index].Address }

const decryptWindow = time.Minute

// poll plays one to its result, and returns its longest stage of work.
func (r *rig) poll() (longest time.Duration) {
	r.t.Helper()
	spec := r.Spec(40 * time.Second)
	spec.KeygenWindowMs, spec.DecryptWindowMs = 30_000, decryptWindow.Milliseconds()
	p := r.Request(spec)
	must(p.Vote(0, voting.Answer{2}))
	result := p.Result()
	if !slices.Equal(result.Counts, []uint64{0, 0, 1}) {
		r.t.Fatalf("the counts are %v", result.Counts)
	}
	job := result.Job
	return time.Duration(max(job.Keyed.TimeMs-job.Drawn.TimeMs, job.Final.TimeMs-job.Closed.TimeMs)) * time.Millisecond
}

func TestWorkGoesStraightToTheBoxes(t *testing.T) {
	for shards := range 2 {
		t.Run(fmt.Sprint(shards, " shards apart"), func(t *testing.T) {
			t.Parallel()
			play(t, shards, func(r *rig) {
				r.poll()
				if toReplicas, toBoxes := r.connections(); toReplicas > len(r.Operators)*len(r.Replicas) || toBoxes != shards*len(r.Operators) {
					r.t.Errorf("the operators have %d connections to replicas, and %d to boxes", toReplicas, toBoxes)
				}
				if published, failed := r.count("publishes"), r.count("failures"); published == 0 || failed > 0 {
					r.t.Errorf("members offered %v results, and had %v failures", published, failed)
				}
				time.Sleep(100 * time.Second)
				if _, left := r.connections(); r.count("detours") > 0 || left > 0 {
					r.t.Errorf("there were %v detours, and %d idle connections are left", r.count("detours"), left)
				}
			})
		})
	}
}

func TestAMemberThatReachesOnlyTheLedgerWaitsForTheBoxesOnce(t *testing.T) {
	t.Parallel()
	play(t, 1, func(r *rig) {
		for _, member := range r.Operators {
			member.Host.Shun(r.Boxes[0].Host, r.Boxes[1].Host, r.Boxes[2].Host)
		}
		r.poll()
		for range 2 {
			if took := r.poll(); took >= time.Second {
				r.t.Errorf("a stage of a later poll took %v", took)
			}
		}
	})
}

func TestAMemberGoesBackToBoxesThatItReachesAgain(t *testing.T) {
	t.Parallel()
	play(t, 1, func(r *rig) {
		for _, box := range r.Boxes {
			r.detours.Store(r.addressOf(box), "127.254.0.1:1")
		}
		r.poll()
		r.detours.Clear()
		r.poll()
		before := r.count("detours")
		if r.poll(); before == 0 || r.count("detours") > before {
			r.t.Errorf("there were %v detours, and then %v", before, r.count("detours"))
		}
	})
}

// A falseBox stands in every box's place, for members only.
type falseBox struct {
	apiconnect.UnimplementedWorkServiceHandler
	carry   func(context.Context, *connect.ServerStream[api.CarryResponse]) error
	carried atomic.Int32
}

func (b *falseBox) Carry(ctx context.Context, _ *api.CarryRequest, stream *connect.ServerStream[api.CarryResponse]) error {
	b.carried.Add(1)
	return b.carry(ctx, stream)
}

// ReadWork refuses, and so leaves the first try at each piece to the carrier.
func (b *falseBox) ReadWork(context.Context, *api.ReadWorkRequest) (*api.ReadWorkResponse, error) {
	return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "no")
}

type wellBox struct {
	apiconnect.UnimplementedBoxServiceHandler
}

func (wellBox) GetBoxStatus(context.Context, *api.GetBoxStatusRequest) (*api.GetBoxStatusResponse, error) {
	return new(api.GetBoxStatusResponse), nil
}

func (r *rig) pose(service apiconnect.WorkServiceHandler) {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewWorkServiceHandler(service, rpc.HandlerOptions()))
	mux.Handle(apiconnect.NewBoxServiceHandler(wellBox{}, rpc.HandlerOptions()))
	for _, box := range r.Boxes {
		listener := must(r.Net.NewHost().Listen(fmt.Sprint("127.254.0.1:", 7000+box.Index)))
		server := transport.NewServer(mux, must(box.Identity()))
		go server.ServeTLS(listener, "", "")
		r.t.Cleanup(func() { server.Close() })
		r.detours.Store(r.addressOf(box), listener.Addr().String())
	}
}

func TestWorkGetsThroughWhateverEveryCarrierSays(t *testing.T) {
	type stream = *connect.ServerStream[api.CarryResponse]
	refuse := func(reason api.Reason) func(context.Context, stream) error {
		return func(context.Context, stream) error { return rpc.Error(api.Refuse(reason, "no")) }
	}
	for name, carry := range map[string]func(context.Context, stream) error{
		"taken": func(_ context.Context, s stream) error {
			return s.Send(&api.CarryResponse{Step: api.CarryResponse_STEP_TAKEN})
		},
		"false shares": func(_ context.Context, s stream) error {
			return s.Send(&api.CarryResponse{Step: api.CarryResponse_STEP_TAKEN, Shares: []*api.Share{{Member: 99}, {}}})
		},
		"nothing": func(ctx context.Context, _ stream) error {
			<-ctx.Done()
			return nil
		},
		"too late":  refuse(api.Reason_REASON_TOO_LATE),
		"bad proof": refuse(api.Reason_REASON_BAD_PROOF),
		"try again": refuse(api.Reason_REASON_UNAVAILABLE),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 1, func(r *rig) {
				box := &falseBox{carry: carry}
				r.pose(box)
				// The promise is to members that are live for 5 s.
				if took := r.poll(); took >= 5*time.Second || box.carried.Load() == 0 {
					r.t.Errorf("a stage took %v, and the false boxes were sent %d pieces", took, box.carried.Load())
				}
			})
		})
	}
}

// Enough boxes that are at work on a piece include an honest one, unless too many lie. Even then the poll completes.
func TestBoxesThatAreOnlyBusyAreGivenHalfOfTheTime(t *testing.T) {
	t.Parallel()
	play(t, 1, func(r *rig) {
		r.pose(&falseBox{carry: func(ctx context.Context, s *connect.ServerStream[api.CarryResponse]) (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				err = s.Send(&api.CarryResponse{Step: api.CarryResponse_STEP_RECEIVED})
			}
			return err
		}})
		if took := r.poll(); took < decryptWindow/3 || took > decryptWindow*2/3 {
			r.t.Errorf("the members turned to the replicas after %v", took)
		}
	})
}

// As when the ledger is slow to take any work. A replica could only give each piece to the same boxes.
func TestMembersSendTheReplicasNothingWhileTheBoxesAreStuck(t *testing.T) {
	t.Parallel()
	play(t, 1, func(r *rig) {
		r.pose(&falseBox{carry: func(ctx context.Context, s *connect.ServerStream[api.CarryResponse]) error {
			s.Send(new(api.CarryResponse))
			<-ctx.Done()
			return nil
		}})
		if took := r.poll(); took < min(decryptWindow/3, 20*time.Second) || took > decryptWindow*2/3 {
			r.t.Errorf("the members turned to the replicas after %v", took)
		}
	})
}

// A forger gives answers that are well formed and false.
type forger struct {
	falseBox
	read atomic.Int32
}

func (f *forger) ReadWork(_ context.Context, request *api.ReadWorkRequest) (*api.ReadWorkResponse, error) {
	f.read.Add(1)
	if asked := request.GetBlobs(); asked != nil {
		return &api.ReadWorkResponse{What: &api.ReadWorkResponse_Blobs{Blobs: &api.GetBlobsResponse{Blobs: asked.Hashes}}}, nil
	}
	dealt := slices.Repeat([]*api.DealtSlice{{Slice: []byte("false"), Hashes: make([]byte, 96)}}, 2)
	return &api.ReadWorkResponse{What: &api.ReadWorkResponse_Slices{Slices: &api.GetSlicesResponse{Dealt: dealt}}}, nil
}

func TestFalseKeysAndSlicesFromABoxCostNoSeat(t *testing.T) {
	t.Parallel()
	play(t, 1, func(r *rig) {
		box := new(forger)
		box.carry = func(context.Context, *connect.ServerStream[api.CarryResponse]) error { return nil }
		r.pose(box)
		r.poll()
		job := must(r.Ledger.GetJob(r.Context(), &api.GetJobRequest{Id: 1})).Job
		if len(job.Lost) > 0 || int(box.read.Load()) <= len(r.Operators) {
			r.t.Errorf("after %d false answers, members %v say that they have lost their keys", box.read.Load(), job.Lost)
		}
	})
}
