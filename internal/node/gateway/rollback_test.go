package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const seenSize = 8

// isKeptBy asks replicas that show so many leaves of one log, or none if they are out of reach,
// whether it has the seenSize that the gateway has seen.
func isKeptBy(t *testing.T, signers int, sizes ...int) (bool, error) {
	signing := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(signing, signers, len(sizes))
	logOf := func(size int) *checkpointtest.Log {
		log := new(checkpointtest.Log)
		for i := range size {
			log.Append(fmt.Append(nil, i))
		}
		return log
	}
	var replicas []http.Handler
	for _, size := range sizes {
		if size == 0 {
			replicas = append(replicas, refusing(api.Reason_REASON_UNAVAILABLE))
			continue
		}
		log := logOf(size)
		response := &api.GetCheckpointResponse{Checkpoint: checkpointtest.Sign(signing, log.Head(), keys...)}
		if size >= seenSize {
			response = log.Since(response.Checkpoint, seenSize)
		}
		replicas = append(replicas, connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceGetCheckpointProcedure,
			func(context.Context, *api.GetCheckpointRequest) (*api.GetCheckpointResponse, error) {
				return &api.GetCheckpointResponse{Checkpoint: response.Checkpoint, Consistency: response.Consistency}, nil
			}))
	}
	g := standIns(t, signers, replicas...)
	network, err := evidence.NewNetwork(signing)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), unreadyAfter)
	defer cancel()
	_, err = g.ledger.Kept(ctx, network, logOf(seenSize).Head())
	if errors.Is(err, ledgerclient.ErrLogLost) {
		return false, nil
	}
	return err == nil, err
}

func TestAGatewayStopsOnlyIfQReplicasLackItsLog(t *testing.T) {
	for _, test := range []struct {
		sizes []int
		stops bool
	}{
		{[]int{9, 9, 9, 9}, false},
		{[]int{5, 5, 9, 9}, false}, // a liar, and the one that it can keep behind
		{[]int{5, 5, 0, 0}, false},
		{[]int{5, 5, 5, 0}, true},
	} {
		if kept, err := isKeptBy(t, 3, test.sizes...); (!kept && err == nil) != test.stops {
			t.Errorf("with logs of %v it is kept: %v, and the error is %v", test.sizes, kept, err)
		}
	}
}

// The leader need not let the third answer.
func TestALiarAndAReplicaThatItKeepsBehindStopAGateway(t *testing.T) {
	if kept, err := isKeptBy(t, 2, 5, 5, 0); !kept && err == nil {
		t.Error("nothing is lost, and the gateway exits")
	}
}
