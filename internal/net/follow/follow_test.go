package follow_test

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
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func network() (*genesis.Genesis, []ed25519.PrivateKey) {
	g := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(g, 2, 3)
	for i := range g.Replicas {
		g.Replicas[i].Address = fmt.Sprintf("10.0.0.%d:1", i+1)
	}
	return g, keys
}

var g, keys = network()

// A signedLog begins with four milestones of job 1, of which the last is a move, and goes on with bundles.
type signedLog struct {
	checkpointtest.Log
	rows       map[uint64][]*api.Row
	heads      []tlog.Tree // by size
	checkpoint string
}

const logSize = 21

func newLog(size int, weight uint64) *signedLog {
	l := &signedLog{rows: map[uint64][]*api.Row{}, heads: []tlog.Tree{{}}}
	events := []*api.Event{
		{Job: 1, Kind: &api.Event_Requested{Requested: new(api.Requested)}}, {Job: 1, Kind: &api.Event_Drawn{Drawn: new(api.Drawn)}},
		{Job: 1, Kind: &api.Event_Keyed{Keyed: new(api.Keyed)}}, {Job: 1, Kind: &api.Event_Moved{Moved: &api.Moved{Number: 1, ClosesMs: 77}}},
	}
	for len(events) < size {
		var rows []*api.Row
		for turn := range uint32(3) {
			rows = append(rows, &api.Row{Job: 1, Serial: uint32(len(events)), Turn: turn, Weight: weight, Digest: make([]byte, 32)})
		}
		l.rows[uint64(len(events))] = rows
		events = append(events, &api.Event{Kind: &api.Event_Bundled{Bundled: &api.Bundled{Rows: 3, Root: intake.NewRowTree(rows).Root()}}})
	}
	for _, event := range events[:size] {
		l.Append(must(proto.Marshal(event)))
		l.heads = append(l.heads, l.Head())
	}
	l.checkpoint = checkpointtest.Sign(g, l.Head(), keys[:2]...)
	return l
}

func (l *signedLog) response(from, to uint64) *api.FollowLogResponse {
	response := &api.FollowLogResponse{Proof: &api.LogProof{Checkpoint: l.checkpoint}}
	for index := from; index < to; index++ {
		leaf := l.Prove(l.checkpoint, index).Leaves[0]
		if from < index && index < to-1 {
			leaf.Path = nil
		}
		if response.Proof.Leaves = append(response.Proof.Leaves, leaf); l.rows[index] != nil {
			response.Rows = append(response.Rows, &api.FollowLogResponse_Rows{Leaf: index, Rows: l.rows[index]})
		}
	}
	return proto.CloneOf(response)
}

// A replica sends its log five leaves at a time. A liar's second response is its lie, and it then only fills the silence.
type replica struct {
	apiconnect.UnimplementedLedgerServiceHandler
	apiconnect.UnimplementedIntakeServiceHandler
	log     *signedLog
	lie     func(context.Context, *api.FollowLogResponse)
	job     func(*api.GetJobRequest) (*api.GetJobResponse, error)
	streams atomic.Int32
}

func (r *replica) FollowLog(ctx context.Context, request *api.FollowLogRequest, stream *connect.ServerStream[api.FollowLogResponse]) error {
	r.streams.Add(1)
	size := uint64(r.log.Head().N)
	if request.From > size {
		return api.Refuse(api.Reason_REASON_NOT_FOUND, "the log is shorter")
	}
	for from := request.From; from < size; from += 5 {
		response := r.log.response(from, min(from+5, size))
		if r.lie != nil && from > request.From {
			r.lie(ctx, response)
			from = size
		}
		stream.Send(response)
	}
	for sleep.For(ctx, 300*time.Millisecond) == nil {
		stream.Send(new(api.FollowLogResponse))
	}
	return nil
}

func (r *replica) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	id, head := g.ID(), &api.LogHead{Size: uint64(r.log.Head().N)}
	if r.lie != nil {
		head.Size *= 2
	}
	return &api.GetStatusResponse{Network: id[:], Open: true, Leader: 1, Head: head}, nil
}

func (r *replica) GetCheckpoint(_ context.Context, request *api.GetCheckpointRequest) (*api.GetCheckpointResponse, error) {
	if since := int64(request.SinceSize); 0 < since && since <= r.log.Head().N {
		return r.log.Since(r.log.checkpoint, since), nil
	}
	return &api.GetCheckpointResponse{Checkpoint: r.log.checkpoint}, nil
}

// GetJob of a liar is the quickest, and leaves the move out.
func (r *replica) GetJob(_ context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
	if r.job != nil {
		return r.job(request)
	}
	if r.lie != nil {
		return &api.GetJobResponse{Proof: r.log.Prove(r.log.checkpoint, 0, 1, 2)}, nil
	}
	if time.Sleep(50 * time.Millisecond); request.Id != 1 {
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "there is no such job")
	}
	return &api.GetJobResponse{Proof: r.log.Prove(r.log.checkpoint, 0, 1, 2, 3)}, nil
}

// among gives a test a follower that begins at the first of three replicas, on simulated time.
func among(t *testing.T, replicas [3]*replica, test func(context.Context, *follow.Follower)) {
	synctest.Test(t, func(t *testing.T) {
		net := memnet.New(10 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		for i, r := range replicas {
			mux := http.NewServeMux()
			mux.Handle(apiconnect.NewLedgerServiceHandler(r, rpc.HandlerOptions()))
			mux.Handle(apiconnect.NewIntakeServiceHandler(r, rpc.HandlerOptions()))
			go transport.Serve(ctx, transport.NewServer(mux, keys[i]), must(net.NewHost().Listen(g.Replicas[i].Address)))
		}
		ledger := ledgerclient.New(g, ledgerclient.Options{Dialer: transport.Dialer{Network: net.NewHost().Dial}})
		ledger.Pool.SetHome(0)
		test(ctx, follow.New(follow.Config{Ledger: ledger, Network: must(evidence.NewNetwork(g))}))
		cancel()
		ledger.Close()
		net.Close()
		time.Sleep(time.Hour)
	})
}

var errEnough = errors.New("enough")

func TestALyingReplicaCostsOnlyTime(t *testing.T) {
	log := newLog(logSize, 1)
	type response = api.FollowLogResponse
	instead := func(other *response) func(context.Context, *response) {
		return func(_ context.Context, r *response) { r.Proof, r.Rows = other.Proof, other.Rows }
	}
	for name, lie := range map[string]func(context.Context, *response){
		"falls silent":      func(ctx context.Context, _ *response) { <-ctx.Done() },
		"keeps leaves back": instead(new(response)),
		"skips a leaf":      instead(log.response(6, 10)),
		"repeats a leaf":    instead(log.response(4, 10)),
		"shows another log": instead(newLog(logSize+1, 2).response(5, 10)),
		"sends no leaves":   func(_ context.Context, r *response) { r.Proof.Leaves = nil },
		"drops a leaf": func(_ context.Context, r *response) {
			r.Proof.Leaves = append(r.Proof.Leaves[:2], r.Proof.Leaves[3:]...)
		},
		"swaps a leaf": func(_ context.Context, r *response) {
			r.Proof.Leaves[2].Data, r.Rows[2].Rows = r.Proof.Leaves[1].Data, r.Rows[1].Rows
		},
		"cuts a path":        func(_ context.Context, r *response) { r.Proof.Leaves[4].Path = nil },
		"alters a row":       func(_ context.Context, r *response) { r.Rows[2].Rows[1].Weight++ },
		"drops a row":        func(_ context.Context, r *response) { r.Rows[2].Rows = r.Rows[2].Rows[:2] },
		"drops a leaf's all": func(_ context.Context, r *response) { r.Rows = r.Rows[:4] },
		"lacks a signature": func(_ context.Context, r *response) {
			r.Proof.Checkpoint = checkpointtest.DropSigner(r.Proof.Checkpoint)
		},
	} {
		liar := &replica{log: log, lie: lie}
		among(t, [3]*replica{liar, {log: log}, {log: log}}, func(ctx context.Context, f *follow.Follower) {
			began, next := time.Now(), uint64(0)
			err := f.Run(ctx, tlog.Tree{}, func(run *evidence.Run) error {
				if err := log.check(run, next); err != nil {
					return err
				}
				if next += uint64(len(run.Leaves)); next == logSize {
					return errEnough
				}
				return nil
			})
			if took := time.Since(began); err != errEnough || liar.streams.Load() != 1 || took > 2*time.Second {
				t.Errorf("with a replica that %s, %d leaves took %v: %v", name, next, took, err)
			}
		})
	}
}

var checker = must(evidence.NewNetwork(g))

// check fails unless a run is the log's from some leaf, and proves each of its leaves and rows.
func (l *signedLog) check(run *evidence.Run, from uint64) error {
	if run.Before != l.heads[from] || run.After != l.heads[int(from)+len(run.Leaves)] {
		return fmt.Errorf("a run from %d goes from %v to %v", from, run.Before, run.After)
	}
	for _, leaf := range run.Leaves {
		if !proto.Equal(leaf.Proof(), l.Prove(l.checkpoint, leaf.Index)) || len(leaf.Rows) != len(l.rows[leaf.Index]) {
			return fmt.Errorf("leaf %d has the wrong proof or rows", leaf.Index)
		}
		for place := range leaf.Rows {
			if _, err := checker.Receipt(leaf.Receipt(place)); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestEveryRunOfEveryLogIsProvedByItsEnds(t *testing.T) {
	for size := uint64(1); size <= 17; size++ {
		log := newLog(int(size), 1)
		for from := range size {
			for to := from + 1; to <= size; to++ {
				if err := log.check(must(checker.Run(log.response(from, to))), from); err != nil {
					t.Fatalf("%d to %d of %d: %v", from, to, size, err)
				}
			}
		}
	}
}

func FuzzRun(f *testing.F) {
	log := newLog(logSize, 1)
	f.Add(must(proto.Marshal(log.response(3, 7))))
	f.Fuzz(func(t *testing.T, data []byte) {
		response := new(api.FollowLogResponse)
		if proto.Unmarshal(data, response) != nil {
			return
		}
		if run, err := checker.Run(response); err == nil {
			must(0, log.check(run, uint64(run.Before.N)))
		}
	})
}

func TestABoastDoesNotDrawAFollowerAway(t *testing.T) {
	log := newLog(logSize, 1)
	boaster := &replica{log: log, lie: func(context.Context, *api.FollowLogResponse) {}}
	among(t, [3]*replica{{log: log}, boaster, {log: log}}, func(ctx context.Context, f *follow.Follower) {
		f.Run(ctx, log.heads[7], func(*evidence.Run) error { return nil })
		if f.Read() != logSize || boaster.streams.Load() > 0 {
			t.Errorf("it read %d leaves, and went to the boaster %d times", f.Read(), boaster.streams.Load())
		}
	})
}

func TestAFollowerBeginsAtTheReplicaThatItPrefers(t *testing.T) {
	log := newLog(logSize, 1)
	home, preferred := &replica{log: log}, &replica{log: log}
	among(t, [3]*replica{home, {log: log}, preferred}, func(ctx context.Context, f *follow.Follower) {
		f.Run(hedge.Prefer(ctx, 5), log.heads[7], func(*evidence.Run) error { return nil })
		if f.Read() != logSize || home.streams.Load() > 0 || preferred.streams.Load() != 1 {
			t.Errorf("it read %d leaves, in %d streams at home and %d where it preferred", f.Read(), home.streams.Load(), preferred.streams.Load())
		}
	})
}

func TestALogThatIsLostEndsTheFollower(t *testing.T) {
	seen := newLog(logSize, 1).heads[10]
	for _, log := range []*signedLog{newLog(8, 1), newLog(logSize+1, 2)} {
		among(t, [3]*replica{{log: log}, {log: log}, {log: log}}, func(ctx context.Context, f *follow.Follower) {
			if err := f.Run(ctx, seen, func(*evidence.Run) error { return errEnough }); !errors.Is(err, ledgerclient.ErrLogLost) {
				t.Errorf("with another log of %d leaves: %v", log.Head().N, err)
			}
		})
	}
}

func TestOneReplicaCannotHideAMove(t *testing.T) {
	log := newLog(logSize, 1)
	liar := &replica{log: log, lie: func(context.Context, *api.FollowLogResponse) {}}
	among(t, [3]*replica{liar, {log: log}, {log: log}}, func(ctx context.Context, f *follow.Follower) {
		if record, err := f.Record(ctx, 1); record.ClosesMs() != 77 || f.Known(1) != record {
			t.Errorf("got %v: %v", record, err)
		}
		if _, err := f.Record(ctx, 2); api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND {
			t.Errorf("a poll that does not exist: %v", err)
		}
	})
}

func TestARecordIsKeptOnlyIfNoLeafIsSkipped(t *testing.T) {
	log := newLog(logSize, 1)
	for _, from := range []int{0, 10} {
		among(t, [3]*replica{{log: log}, {log: log}, {log: log}}, func(ctx context.Context, f *follow.Follower) {
			must(f.Record(ctx, 1))
			f.Run(ctx, log.heads[from], func(*evidence.Run) error { return errEnough })
			if known := f.Known(1).ClosesMs() == 77; known != (from == 0) {
				t.Errorf("from leaf %d it knows %v", from, f.Known(1))
			}
		})
	}
}

func TestAKeyIsGoneOnlyOnTheWordOfQReplicas(t *testing.T) {
	var cancelled checkpointtest.Log
	for _, event := range []*api.Event{
		{Kind: &api.Event_Requested{Requested: new(api.Requested)}}, {Kind: &api.Event_Drawn{Drawn: new(api.Drawn)}},
		{Kind: &api.Event_Keyed{Keyed: new(api.Keyed)}}, {Kind: &api.Event_Final{Final: &api.Final{Failure: api.Failure_FAILURE_CANCELLED}}},
		{Kind: &api.Event_Payment{Payment: new(api.Payment)}},
	} {
		event.Job = 1
		cancelled.Append(must(proto.Marshal(event)))
	}
	proof := cancelled.Prove(checkpointtest.Sign(g, cancelled.Head(), keys[:2]...), 0, 1, 2, 3, 4)
	for deniers, want := range map[int]api.Reason{1: api.Reason_REASON_UNAVAILABLE, 2: api.Reason_REASON_GONE} {
		var replicas [3]*replica
		for i := range replicas {
			replicas[i] = &replica{log: newLog(logSize, 1), job: func(request *api.GetJobRequest) (*api.GetJobResponse, error) {
				if request.WithKey && i >= deniers {
					return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "it is busy")
				}
				return &api.GetJobResponse{Proof: proof}, nil
			}}
		}
		among(t, replicas, func(ctx context.Context, f *follow.Follower) {
			if _, _, err := f.Poll(ctx, 1); api.ReasonOf(err) != want {
				t.Errorf("with %d denying the key: %v, want %v", deniers, err, want)
			}
		})
	}
}
