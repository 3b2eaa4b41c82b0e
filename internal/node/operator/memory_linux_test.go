package operator_test

import (
	"context"
	"fmt"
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
)

// peakMiB returns the most memory that a node's process has had resident.
func (n *network) peakMiB(node *devnet.Node) (mib int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.Pid()))
	n.check(err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	fmt.Sscan(rest, &mib)
	return mib >> 10
}

var zeros = make([]byte, rpc.MaxMessageSize)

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

func TestOneReplicaCannotTakeAnOperatorsMemory(t *testing.T) {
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
