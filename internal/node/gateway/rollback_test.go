package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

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
	return isKeptAfter(t, math.MaxInt64, signers, sizes...)
}

// isKeptAfter is isKeptBy for replicas that were reset so long ago. The gateway saw its log a minute ago.
func isKeptAfter(t *testing.T, reset time.Duration, signers int, sizes ...int) (bool, error) {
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
			func(_ context.Context, request *api.GetCheckpointRequest) (*api.GetCheckpointResponse, error) {
				wasReset := reset.Milliseconds() <= request.ResetWithinMs
				return &api.GetCheckpointResponse{Checkpoint: response.Checkpoint, Consistency: response.Consistency, WasReset: wasReset}, nil
			}))
	}
	g := standIns(t, signers, replicas...)
	network, err := evidence.NewNetwork(signing)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), unreadyAfter)
	defer cancel()
	_, err = g.ledger.Kept(ctx, network, ledgerclient.SeenLog{Tree: logOf(seenSize).Head(), At: time.Now().Add(-time.Minute)})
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
func TestBugALiarAndAReplicaThatItKeepsBehindStopAGateway(t *testing.T) {
	if kept, err := isKeptBy(t, 2, 5, 5, 0); !kept && err == nil {
		t.Error("nothing is lost, and the gateway exits")
	}
}

func TestABareMajorityStopsAGatewayOnlyAfterAReset(t *testing.T) {
	for _, test := range []struct {
		reset time.Duration
		sizes []int
		stops bool
	}{
		{time.Second, []int{5, 5, 0}, true},
		{time.Second, []int{5, 0, 0}, false},
		{time.Second, []int{9, 9, 0}, false}, // it lost nothing
		{time.Hour, []int{5, 5, 0}, false},   // it was before the gateway saw its log
		{time.Hour, []int{5, 5, 5}, true},    // all were put back, keys and all
	} {
		if kept, err := isKeptAfter(t, test.reset, 2, test.sizes...); (!kept && err == nil) != test.stops {
			t.Errorf("with %+v it is kept: %v, and the error is %v", test, kept, err)
		}
	}
}

// Any three of the four include one that knows of it, and the one that does not has the longest log.
func TestNoOneReplicaHidesAResetFromAnOrganiser(t *testing.T) {
	signing := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(signing, 3, 4)
	log := new(checkpointtest.Log)
	var replicas []http.Handler
	for i := range 4 {
		log.Append(fmt.Append(nil, i))
		signed := checkpointtest.Sign(signing, log.Head(), keys...)
		replicas = append(replicas, connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceGetCheckpointProcedure,
			func(_ context.Context, request *api.GetCheckpointRequest) (*api.GetCheckpointResponse, error) {
				return &api.GetCheckpointResponse{Checkpoint: signed, WasReset: i < 3 && request.ResetWithinMs > 0}, nil
			}))
	}
	g := standIns(t, 3, replicas...)
	network, err := evidence.NewNetwork(signing)
	if err != nil {
		t.Fatal(err)
	}
	g.network = network
	for turn := range 8 {
		request := &api.GetCheckpointRequest{ResetWithinMs: int64(turn / 4)}
		if response, err := (relay{gateway: g}).GetCheckpoint(t.Context(), request); err != nil || response.WasReset != (request.ResetWithinMs > 0) {
			t.Errorf("%v: got %t, %v", request, response.GetWasReset(), err)
		}
	}
}
