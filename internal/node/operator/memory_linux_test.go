package operator_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// peakMiB returns the most memory that a node's process has had resident.
func (n *network) peakMiB(node *devnet.Node) (mib int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.Pid()))
	n.check(err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	fmt.Sscan(rest, &mib)
	return mib >> 10
}

// A stingyGateway sends all but the last byte of the largest batch to one operator.
func (n *network) stingyGateway(victim *devnet.Node) *api.Gateway {
	_, identity, _ := ed25519.GenerateKey(nil)
	config := transport.ServerTLS(identity)
	config.ClientAuth, config.NextProtos = tls.RequireAnyClientCert, []string{"quorumglass-stream/1"}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	n.check(err)
	n.t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				secured := conn.(*tls.Conn)
				if secured.Handshake() == nil && bytes.Equal(transport.PeerKey(new(secured.ConnectionState())), victim.Identity) {
					const call, certify = 2, 0
					conn.Write(binary.LittleEndian.AppendUint32([]byte{call, certify, 1, 0, 0, 0}, rpc.MaxMessageSize))
					conn.Write(zeros[1:])
				}
				io.Copy(io.Discard, conn)
			}()
		}
	}()
	return &api.Gateway{Key: keyfile.Public(identity), Url: "https://own.example.org", Address: listener.Addr().String()}
}

var zeros = make([]byte, rpc.MaxMessageSize)

// deploy/quorumglass-operator.service has the kernel kill an operator at 1 GiB.
func TestBugOwnGatewaysCannotTakeAnOperatorsMemory(t *testing.T) {
	bugtest.Heavy(t)
	n := start(t, devnet.Config{}, 2)
	victim := n.Operators[0]
	const polls = 36
	for range polls {
		n.open(2, 2, time.Hour, patience, n.stingyGateway(victim), n.stingyGateway(victim), n.stingyGateway(victim), n.stingyGateway(victim))
	}
	if within(10*time.Second, func() bool { return n.peakMiB(victim) > 1024 }) {
		t.Fatalf("the gateways of %d polls have the operator hold %d MiB", polls, n.peakMiB(victim))
	}
}

// A stuffer begins each watch with polls that it has made up, each with a large total.
type stuffer struct{ relay }

func (s stuffer) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	for id := range uint64(300) {
		update := &api.WatchJobsResponse_Update{Job: &api.Job{Id: 1000 + id, Stage: api.Stage_STAGE_DECRYPTING}, Total: zeros[:4<<20]}
		if err := out.Send(&api.WatchJobsResponse{Synced: true, Updates: []*api.WatchJobsResponse_Update{update}}); err != nil {
			return err
		}
	}
	return s.relay.WatchJobs(ctx, request, out)
}

func TestBugOneReplicaCannotTakeAnOperatorsMemory(t *testing.T) {
	bugtest.Heavy(t)
	n := start(t, devnet.Config{Ledgers: 3}, 2)
	victim := n.Operators[0]
	*n.flags = []string{"--ledgers", strings.Join([]string{
		n.serveAs(0, stuffer{relay{n.replicaClient(0)}}, new(atomic.Bool)),
		n.serveAs(1, honest{n.replicaClient(1)}, new(atomic.Bool)), n.serveAs(2, honest{n.replicaClient(2)}, new(atomic.Bool)),
	}, ",")}
	n.restart(func(*devnet.Node) {}, victim)
	if within(30*time.Second, func() bool { return n.peakMiB(victim) > 1024 }) {
		t.Fatalf("polls that one replica has made up have the operator hold %d MiB", n.peakMiB(victim))
	}
}
