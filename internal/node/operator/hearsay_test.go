package operator_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A rewriter changes the unproved records in its watches, and is honest in all else.
type rewriter struct {
	apiconnect.LedgerServiceClient
	change func(*api.Job)
}

func (l rewriter) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	return rewriteWatch(ctx, l.LedgerServiceClient, request, out, func(response *api.WatchJobsResponse) {
		for _, update := range response.Updates {
			l.change(update.Job)
		}
	})
}

func rewriteWatch(
	ctx context.Context, from apiconnect.LedgerServiceClient, request *api.WatchJobsRequest,
	out *connect.ServerStream[api.WatchJobsResponse], change func(*api.WatchJobsResponse),
) error {
	in, err := from.WatchJobs(ctx, request)
	if err != nil {
		return err
	}
	defer in.Close()
	for in.Receive() {
		change(in.Msg())
		if err := out.Send(in.Msg()); err != nil {
			return err
		}
	}
	return in.Err()
}

// The members watch a liar, and can call the two honest replicas throughout. One of their
// polls has ended, and another is open for an hour. Their epochs last a second.
func TestOneReplicaKeepsEpochKeysOnTheDisk(t *testing.T) {
	for name, change := range map[string]func(*api.Job){
		"you have an anchor": func(job *api.Job) {
			job.Anchors = []*api.Anchor{{Member: 1, Hash: make([]byte, 32)}, {Member: 2, Hash: make([]byte, 32)}}
		},
		"you have reported a loss": func(job *api.Job) { job.Lost = []uint32{1, 2} },
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Ledgers: 3}, 2)
			ended, open := n.open(2, 2, briefly, patience), n.open(2, 2, time.Hour, patience)
			ended.vote(1, 2)
			ended.expectTally()
			addresses := []string{
				n.serveAs(0, rewriter{n.replicaClient(0), change}, new(atomic.Bool)),
				n.serveAs(1, honest{n.replicaClient(1)}, new(atomic.Bool)),
				n.serveAs(2, honest{n.replicaClient(2)}, new(atomic.Bool)),
			}
			*n.flags = []string{"--ledgers", strings.Join(addresses, ","), "--epoch", "1s"}
			n.restart(func(*devnet.Node) {}, open.members...)

			keeps := func(member *devnet.Node) bool { return n.ring(member).Key(1) != nil }
			if !within(40*time.Second, func() bool { return !slices.ContainsFunc(open.members, keeps) }) {
				t.Errorf("in epoch %d the members still have the keys of epoch 1 (%v, %v), which open the ballots of a poll that has ended; the log has %d anchors",
					n.record(open.members[0]).Key.Epoch, keeps(open.members[0]), keeps(open.members[1]), len(open.job().Anchors))
			}
		})
	}
}

// A bouncer refuses every write.
type bouncer struct {
	relay
	refused *atomic.Int64
}

func (b bouncer) Submit(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
	b.refused.Add(1)
	return nil, api.Refuse(api.Reason_REASON_INSUFFICIENT_FUNDS, "no")
}

// An operator that has lost its key must register another, and for a while reaches only the liar.
func TestOneReplicaCannotStopARegistration(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 3}, 1)
	node, liar := n.Operators[0], bouncer{relay{n.replicaClient(0)}, new(atomic.Int64)}
	var shut atomic.Bool
	shut.Store(true)
	*n.flags = []string{"--ledgers", strings.Join([]string{
		n.serveAs(0, liar, new(atomic.Bool)), n.serveAs(1, relay{n.replicaClient(1)}, &shut), n.serveAs(2, relay{n.replicaClient(2)}, &shut),
	}, ",")}
	n.restart(func(*devnet.Node) { n.check(os.Remove(filepath.Join(node.KeysDir, "epoch-1.key"))) }, node)
	n.eventually("it was refused", func() bool { return liar.refused.Load() > 0 })
	if within(5*time.Second, func() bool { return node.Pid() == 0 }) {
		t.Fatal("it has stopped:", node.TakeCrash())
	}
	shut.Store(false)
	n.eventually("it registered a new key", func() bool { return n.record(node).Key.Epoch > 1 })
}

// serveAll has an operator's calls to every replica go through a service of the test's.
func (n *network) serveAll(service func(number int32, truth relay) apiconnect.LedgerServiceHandler) {
	var addresses []string
	for i := range n.Ledgers {
		addresses = append(addresses, n.serveAs(i, service(int32(i+1), relay{n.replicaClient(i)}), new(atomic.Bool)))
	}
	*n.flags = []string{"--ledgers", strings.Join(addresses, ",")}
}

// A firstAsked picks the one replica that lies, so that it is sure to be asked.
type firstAsked struct{ number atomic.Int32 }

func (f *firstAsked) is(number int32) bool {
	f.number.CompareAndSwap(0, number)
	return f.number.Load() == number
}

// A sitter says that it is swamped. If it is the liar, it never answers a write.
type sitter struct {
	relay
	number int32
	liar   *firstAsked
	passed *atomic.Int64
}

func (s sitter) WatchJobs(ctx context.Context, _ *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	for ctx.Err() == nil && out.Send(&api.WatchJobsResponse{Synced: true, Swamped: true}) == nil {
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

func (s sitter) GetStatus(ctx context.Context, request *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	status, err := s.relay.GetStatus(ctx, request)
	if err == nil {
		status.Swamped = true
	}
	return status, err
}

func (s sitter) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	if s.liar.is(s.number) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	s.passed.Add(1)
	return s.relay.Submit(ctx, request)
}

func TestNoReplicaKeepsHeartbeatsFromTheOthers(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 3, FoundFlags: quickHeartbeats}, 1)
	liar, passed := new(firstAsked), new(atomic.Int64)
	n.serveAll(func(number int32, truth relay) apiconnect.LedgerServiceHandler {
		return sitter{truth, number, liar, passed}
	})
	n.restart(func(*devnet.Node) {}, n.Operators[0])
	n.eventually("the other replicas had heartbeats", func() bool { return passed.Load() >= 3 })
}

// A laggard shows an old head of the log, as a replica does that its leader keeps behind.
type laggard struct {
	relay
	old   *api.GetCheckpointResponse
	shown *atomic.Int64
}

func (l laggard) GetCheckpoint(context.Context, *api.GetCheckpointRequest) (*api.GetCheckpointResponse, error) {
	l.shown.Add(1)
	return l.old, nil
}

// Of five replicas four must sign, and k is three. For a while the operator reaches only three laggards.
func TestFewerThanQReplicasCannotStopAnOperator(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 5}, 2)
	old, err := n.ledger.GetCheckpoint(n.ctx, new(api.GetCheckpointRequest))
	n.check(err)
	member := n.open(2, 2, time.Hour, patience).members[0]
	member.Stop()

	var shut atomic.Bool
	var shown atomic.Int64
	var addresses []string
	shut.Store(true)
	for i := range n.Ledgers {
		if truth := (relay{n.replicaClient(i)}); i < n.Genesis.Signers-1 {
			addresses = append(addresses, n.serveAs(i, laggard{truth, old, &shown}, new(atomic.Bool)))
		} else {
			addresses = append(addresses, n.serveAs(i, truth, &shut))
		}
	}
	*n.flags = []string{"--ledgers", strings.Join(addresses, ",")}
	n.check(member.Start())
	n.eventually("it had asked again and again", func() bool { return member.Pid() == 0 || shown.Load() > 20 })
	if member.Pid() == 0 {
		t.Fatal("it has stopped:", member.TakeCrash())
	}
	shut.Store(false)
	n.open(2, 2, time.Hour, patience).vote(1, 1)
}

func TestAnOperatorThatEveryReplicaRefusesStops(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 3}, 1)
	node := n.Operators[0]
	n.restart(func(*devnet.Node) {
		n.check(os.RemoveAll(node.KeysDir))
		n.check(os.Mkdir(node.KeysDir, 0o700))
		_, err := keyfile.Generate(filepath.Join(node.KeysDir, operator.IdentityFile)) // of an account with no money
		n.check(err)
	}, node)
	n.expectExit(node, "InsufficientFunds")
}

// A mute tells in its watches of no poll, and never that it has told all.
type mute struct{ relay }

func (mute) WatchJobs(ctx context.Context, _ *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	for ctx.Err() == nil && out.Send(new(api.WatchJobsResponse)) == nil {
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

// watchAMute has the operators that start from now on watch a mute. They can call the honest replicas.
func (n *network) watchAMute(flags ...string) {
	n.serveAll(func(number int32, truth relay) apiconnect.LedgerServiceHandler {
		if number == 1 {
			return mute{truth}
		}
		return honest(truth)
	})
	*n.flags = append(*n.flags, flags...)
}

// A member that does not know of a long poll sets no anchor, so the log never frees its key.
func TestAPollThatOneReplicaHidesKeepsNoEpochKey(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 3}, 2)
	member := n.open(2, 2, time.Hour, patience).members[0]
	n.watchAMute("--epoch", "3s")
	n.restart(func(*devnet.Node) {}, member)
	n.eventually("the first epoch's key was erased", func() bool { return n.ring(member).Key(1) == nil })
	if len(n.ring(member).Polls()) != 1 {
		t.Error("the poll's own secret was not kept")
	}
}

func TestOneReplicaCannotKeepAnEndedPollsSecretOnTheDisk(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 3}, 2, "--epoch", "1s")
	p := n.open(2, 2, time.Hour, patience)
	member := p.members[0]
	n.eventually("the poll's secret was kept", func() bool { return len(n.ring(member).Polls()) == 1 })
	n.watchAMute()
	n.restart(func(*devnet.Node) { n.check(organising.New(n.client).Cancel(n.ctx, n.Treasury, p.id)) }, member)
	n.eventually("the poll's secret was erased", func() bool { return len(n.ring(member).Polls()) == 0 })
}
