package client_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

// An example that needs a network has no "Output", so go test would only compile it.
func TestTheExampleVotes(t *testing.T) {
	w := &world{Network: devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})}
	w.client = w.via(w.GatewayURLs()...)
	defer w.client.Close()
	id := w.open(t.Context(), time.Hour).Job.GetId()

	t.Setenv("QUORUMGLASS_GENESIS", w.GenesisPath)
	t.Setenv("QUORUMGLASS_GATEWAY", w.GatewayURLs()[0])
	t.Setenv("PASS", w.client.Issue(w.Treasury, id, 7, 1).Text())
	Example_vote()

	_, err := w.client.Receipt(t.Context(), id, 7)
	if err != nil {
		t.Errorf("the example's ballot has no receipt: %v", err)
	}
}
