package operator_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

// A stalled replica passes its probes, ends every watch and keeps a request for its
// checkpoint waiting, as one does whose disk has just hung.
type stalled struct{ honest }

func (s stalled) GetCheckpoint(ctx context.Context, request *api.GetCheckpointRequest) (*api.GetCheckpointResponse, error) {
	time.Sleep(4 * time.Second) // just less than it takes for another to be asked
	return s.honest.GetCheckpoint(ctx, request)
}

// A slowStarter begins a watch only when the others have had time to pass a probe again.
type slowStarter struct {
	relay
	asked *atomic.Int32
}

func (s slowStarter) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	time.Sleep(time.Second)
	return s.relay.WatchJobs(ctx, request, out)
}

func (s slowStarter) GetCheckpoint(ctx context.Context, request *api.GetCheckpointRequest) (*api.GetCheckpointResponse, error) {
	s.asked.Add(1)
	return s.relay.GetCheckpoint(ctx, request)
}

// A member reads no news until it has had the log proved.
func TestTheLogIsProvedByTheReplicaThatIsWatched(t *testing.T) {
	const operators = 5
	n := start(t, devnet.Config{Ledgers: 3}, operators)
	var watched atomic.Int32
	open := new(atomic.Bool)
	addresses := []string{
		n.serveAs(0, stalled{honest{n.replicaClient(0)}}, open),
		n.serveAs(1, stalled{honest{n.replicaClient(1)}}, open),
		n.serveAs(2, slowStarter{relay{n.replicaClient(2)}, &watched}, open),
	}
	*n.flags = []string{"--ledgers", strings.Join(addresses, ",")}
	n.restart(func(*devnet.Node) {}, n.Operators...)
	n.eventually("each operator asked the replica that it watches", func() bool { return watched.Load() >= operators })
}
