package bubble_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A replica's memory for relayed calls serves every gateway, so each gateway must refuse long before it is full.
func TestAGatewayChargesAWatchForTheLeavesThatItNames(t *testing.T) {
	bubble.Run(t, bubble.Config{Replicas: 1}, func(t *testing.T, n *bubble.Network) {
		ctx, cancel := context.WithCancel(n.Context())
		defer cancel()
		gateway := apiconnect.NewLedgerServiceClient(n.NewHTTPClient(), n.Genesis.Gateways[0].URL, rpc.ClientOptions())
		greedy := &api.WatchJobsRequest{Ids: []uint64{1}, ProvedLeaves: make([]uint64, 30_000)}
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			stream, err := gateway.WatchJobs(ctx, greedy)
			if err == nil && !stream.Receive() {
				err = stream.Err()
			}
			if err != nil {
				if !strings.Contains(err.Error(), "watches at this gateway") {
					t.Error(err)
				}
				return
			}
		}
		t.Error("the gateway relays 100 such watches at once")
	})
}
