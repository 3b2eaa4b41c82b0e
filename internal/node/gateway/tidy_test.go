package gateway

import (
	"context"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestARelayedCheckpointHasOnlyTrueSignatures(t *testing.T) {
	founding := genesis.New("test", "toy")
	checkpointtest.Enrol(founding, 2, 3)
	network, err := evidence.NewNetwork(founding)
	if err != nil {
		t.Fatal(err)
	}
	var log checkpointtest.Log
	log.Append([]byte("a leaf"))
	signed := eratest.Checkpoint(founding, &log)
	replica := func(context.Context, *api.GetReceiptRequest) (*api.GetReceiptResponse, error) {
		return &api.GetReceiptResponse{Receipt: &api.Receipt{Proof: log.Prove(signed+"— witness AAAAAAB=\n", 0)}}, nil
	}
	response, err := tidying(&gateway{network: network}, replica)(t.Context(), nil)
	if got := response.GetReceipt().GetProof().GetCheckpoint(); err != nil || got != signed {
		t.Errorf("got %q, %v", got, err)
	}
}
