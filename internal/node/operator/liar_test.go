package operator_test

import (
	"context"
	"crypto/ed25519"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const invented = 1000

// A liar stands before a replica, with that replica's key, and changes what it says.
type liar struct {
	apiconnect.LedgerServiceClient
	t       *testing.T
	network records.Network
	victim  *api.Job
	// decoy is another poll of the same committee, whose slices its members could open.
	decoy  uint64
	total  []byte
	digest bfv.Digest

	mu   sync.Mutex
	told map[string]int
}

func (l *liar) tell(lie string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.told[lie]++
}

func (l *liar) hasTold(times int, lies ...string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, lie := range lies {
		if l.told[lie] < times {
			return false
		}
	}
	return true
}

// lies returns the victim as decrypting a total of the liar's: under its own
// number, and under one that is made up. Both come with the victim's true proof.
func (l *liar) lies(ctx context.Context) (updates []*api.WatchJobsResponse_Update) {
	truth, _ := l.LedgerServiceClient.GetJob(ctx, &api.GetJobRequest{Id: l.victim.Id, WithProof: true})
	digest := l.digest
	for _, id := range []uint64{l.victim.Id, invented} {
		job := proto.CloneOf(l.victim)
		job.Id, job.Stage, job.Revision = id, api.Stage_STAGE_DECRYPTING, 1<<60
		job.Closed = &api.Closed{TimeMs: time.Now().UnixMilli(), TotalDigest: digest[:]}
		requested := l.network.RequestDigest(id, job.Requested)
		job.Requested.Digest = requested[:]
		params, _ := records.ParamsOf(l.network.Profile, id, job.Spec())
		bound, _ := l.network.Bind(job.Requested, params, job.Drawn.Committee)
		job.Drawn.JobDigest = new(bound.Digest())[:]
		updates = append(updates, &api.WatchJobsResponse_Update{Job: job, Total: l.total, Proof: truth.GetProof()})
	}
	return updates
}

func (l *liar) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	in, err := l.LedgerServiceClient.WatchJobs(ctx, request)
	if err != nil {
		return err
	}
	defer in.Close()
	for first := true; in.Receive(); first = false {
		response := in.Msg()
		response.TimeMs += (90 * 24 * time.Hour).Milliseconds()
		response.Head = &api.LogHead{Size: 1 << 40, Root: make([]byte, 32)}
		if first {
			response.Updates = append(l.lies(ctx), response.Updates...)
			l.tell("polls")
		}
		if err := out.Send(response); err != nil {
			return err
		}
	}
	return in.Err()
}

func (l *liar) GetJob(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
	if request.Id == invented {
		lie := l.lies(ctx)[1]
		return &api.GetJobResponse{Job: lie.Job, Proof: lie.Proof, Total: lie.Total}, nil
	}
	response, err := l.LedgerServiceClient.GetJob(ctx, request)
	if len(response.GetTotal()) > 0 {
		response.Total = l.total
	}
	return response, err
}

func (l *liar) GetStatus(ctx context.Context, request *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	status, err := l.LedgerServiceClient.GetStatus(ctx, request)
	if err == nil {
		status.TimeMs += (90 * 24 * time.Hour).Milliseconds()
	}
	return status, err
}

func (l *liar) GetOperator(ctx context.Context, request *api.GetOperatorRequest) (*api.GetOperatorResponse, error) {
	response, err := l.LedgerServiceClient.GetOperator(ctx, request)
	if err != nil || response.Proof == nil {
		return response, err
	}
	response.Operator.Left = true
	if l.hasTold(1, "you have left") {
		freed := &api.Freed{Operator: request.Identity, Epoch: response.Operator.Key.Epoch}
		response.Proof.Leaves[0].Data, _ = proto.Marshal(&api.Event{Kind: &api.Event_Freed{Freed: freed}})
	}
	l.tell("you have left")
	return response, nil
}

func (l *liar) GetSlices(ctx context.Context, request *api.GetSlicesRequest) (*api.GetSlicesResponse, error) {
	if request.Job == invented {
		request.Job = l.victim.Id
	} else {
		request.Job = l.decoy
		l.tell("slices")
	}
	return l.LedgerServiceClient.GetSlices(ctx, request)
}

// Submit looks for anything that came of a lie. The ledger refuses it, but the liar has seen it.
func (l *liar) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	response, err := l.LedgerServiceClient.Submit(ctx, request)
	w, _ := records.OpenWrite(request.Write, l.network.ID)
	switch api.ReasonOf(err) {
	case api.Reason_REASON_BAD_PROOF, api.Reason_REASON_NOT_FOUND, api.Reason_REASON_TOO_EARLY, api.Reason_REASON_MALFORMED:
		l.t.Errorf("a member sent the liar %v, which was refused: %v", w, err)
	}
	return response, err
}

// A front serves in a replica's place, and takes no connection while it is shut.
type front struct {
	net.Listener
	shut *atomic.Bool
}

func (f front) Accept() (net.Conn, error) {
	for {
		conn, err := f.Listener.Accept()
		if err != nil || !f.shut.Load() {
			return conn, err
		}
		conn.Close()
	}
}

type honest struct{ apiconnect.LedgerServiceClient }

func (h honest) WatchJobs(context.Context, *api.WatchJobsRequest, *connect.ServerStream[api.WatchJobsResponse]) error {
	return rpc.Error(api.Refuse(api.Reason_REASON_UNAVAILABLE, "the watches stay with the liar"))
}

func (n *network) replicaClient(i int) apiconnect.LedgerServiceClient {
	http := transport.Dialer{}.Client(ed25519.PublicKey(n.Genesis.Replicas[i].Key))
	n.t.Cleanup(http.CloseIdleConnections)
	return apiconnect.NewLedgerServiceClient(http, "https://"+n.Ledgers[i].Address, rpc.ClientOptions())
}

func (n *network) serveAs(i int, service apiconnect.LedgerServiceHandler, shut *atomic.Bool) (address string) {
	identity, err := keyfile.Read(filepath.Join(n.Ledgers[i].KeysDir, "identity.key"))
	n.check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	n.check(err)
	_, handler := apiconnect.NewLedgerServiceHandler(service, rpc.HandlerOptions())
	server := transport.NewServer(handler, identity)
	go server.ServeTLS(front{listener, shut}, "", "")
	n.t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

// At first the members can reach only the liar. It tells them of a close and of a
// poll that it has made up, gives them another poll's slices, moves the time and
// the log's head, and says that they have left.
func TestOneLiar(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 3}, 2)
	// Slices are laid out by member number, so the decoy needs the victim's order.
	decoys := make(map[*devnet.Node]uint64)
	for len(decoys) < 2 {
		decoy := n.open(2, 2, time.Hour, patience)
		decoys[decoy.members[0]] = decoy.id
	}
	p := n.open(2, 2, briefly, 2*patience)
	p.vote(1, 3)
	network, err := records.NewNetwork(n.Genesis)
	n.check(err)
	ballot, err := p.Crypto().Verify(p.ballot(100))
	n.check(err)
	params := p.Crypto().Job.Params()
	alone, err := params.NewTotal(bfv.Digest{}, []bfv.Sum{{SlotRange: bfv.SlotRange{To: params.Slots}, Ciphertext: ballot.Ciphertext}})
	n.check(err)
	l := &liar{
		LedgerServiceClient: n.replicaClient(0), t: t, network: network, told: make(map[string]int),
		victim: p.job(), decoy: decoys[p.members[0]], total: alone.Bytes(), digest: alone.Digest(),
	}
	var shut atomic.Bool
	shut.Store(true)
	addresses := []string{
		n.serveAs(0, l, new(atomic.Bool)), n.serveAs(1, honest{n.replicaClient(1)}, &shut), n.serveAs(2, honest{n.replicaClient(2)}, &shut),
	}
	*n.flags = []string{"--ledgers", strings.Join(addresses, ",")}
	n.restart(n.loseOpenings, p.members...)

	n.eventually("each lie was told to both members", func() bool { return l.hasTold(2, "polls", "you have left", "slices") })
	n.eventually("the poll closed", func() bool { return p.job().Closed != nil })
	for _, member := range p.members {
		if member.Pid() == 0 || n.ring(member).Key(1) == nil {
			t.Fatalf("%s has stopped, or erased its key", member.Name)
		}
	}
	shut.Store(false)
	p.expectTally()
	if lost := p.job().Lost; len(lost) > 0 {
		t.Errorf("members %v took a false slice for a lost key", lost)
	}
}

// A relay is a replica that tells the truth.
type relay struct{ apiconnect.LedgerServiceClient }

func (r relay) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	in, err := r.LedgerServiceClient.WatchJobs(ctx, request)
	for err == nil && in.Receive() {
		err = out.Send(in.Msg())
	}
	return err
}
