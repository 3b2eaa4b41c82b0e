package handover_test

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// An oldBox gives its status as version 3.0 does.
type oldBox struct {
	apiconnect.UnimplementedBoxServiceHandler
}

func (oldBox) GetBoxStatus(context.Context, *api.GetBoxStatusRequest) (*api.GetBoxStatusResponse, error) {
	return &api.GetBoxStatusResponse{Keeper: 1, Level: true}, nil
}

// upgradedButForItsBox starts all else of a network that is in edition 3.
func upgradedButForItsBox(t *testing.T, test func(t *testing.T, n *bubble.Network, wantAfter func(time.Duration, uint32))) {
	t.Parallel()
	config := bubble.Config{Shards: 1, Stopped: true, Genesis: func(g *genesis.Genesis) { g.Edition = rules.ThirdEdition }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		each(slices.Concat(n.Replicas, n.Gateways, n.Operators), (*bubble.Node).Start)
		test(t, n, func(wait time.Duration, edition uint32) {
			t.Helper()
			time.Sleep(wait)
			if got := must(n.Ledger.Status(n.Context())).Edition; got != edition {
				t.Fatalf("the edition is %d, and not %d", got, edition)
			}
		})
	})
}

func TestAnEditionWaitsForAnOldBox(t *testing.T) {
	startAnOldBox(t, func(_ *bubble.Network, wantAfter func(time.Duration, uint32)) {
		wantAfter(15*time.Second, rules.ThirdEdition)
	})
}

func TestAnEditionWaitsForAnOldBoxThatWasLongSilent(t *testing.T) {
	startAnOldBox(t, func(n *bubble.Network, wantAfter func(time.Duration, uint32)) {
		n.Gateways[0].Kill()
		wantAfter(time.Minute, rules.ThirdEdition)
	})
}

func startAnOldBox(t *testing.T, before func(n *bubble.Network, wantAfter func(time.Duration, uint32))) {
	upgradedButForItsBox(t, func(t *testing.T, n *bubble.Network, wantAfter func(time.Duration, uint32)) {
		before(n, wantAfter)
		_, handler := apiconnect.NewBoxServiceHandler(oldBox{}, rpc.HandlerOptions())
		server := transport.NewServer(handler, must(n.Boxes[0].Identity()))
		defer server.Close()
		go server.ServeTLS(must(n.Net.NewHost().Listen(n.Genesis.Shards[0].Boxes[0].Address)), "", "")
		time.Sleep(10 * time.Second)
		n.Gateways[0].Start()
		wantAfter(time.Minute, rules.ThirdEdition)
		requireFinding(t, n, "box 1 of shard 0: it cannot run edition")
		server.Close()
		start(n.Boxes[0])
		wantAfter(10*time.Second, rules.LatestEdition)
	})
}

func TestAnEditionDoesNotWaitLongForABoxThatIsDown(t *testing.T) {
	upgradedButForItsBox(t, func(_ *testing.T, _ *bubble.Network, wantAfter func(time.Duration, uint32)) {
		wantAfter(time.Minute, rules.FourthEdition) // edition 5 does wait, since nothing works in it without Q boxes
	})
}

// A boxOf31 reads every leaf, passes over the dealings and shares that it owes, and calls itself level.
type boxOf31 struct {
	apiconnect.UnimplementedBoxServiceHandler
}

func (boxOf31) GetBoxStatus(context.Context, *api.GetBoxStatusRequest) (*api.GetBoxStatusResponse, error) {
	return &api.GetBoxStatusResponse{Keeper: 1, Level: true, LogRead: math.MaxInt64, LatestEdition: rules.FourthEdition}, nil
}

func TestAHandoverDoesNotTakeABoxThatKeepsNoWorkForLevel(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3, Shards: 1}, func(t *testing.T, n *bubble.Network) {
		n.Request(n.Spec(time.Hour))
		h := n.PrepareHandover(1)
		h.Begin()
		n.Boxes[0].Kill()
		_, handler := apiconnect.NewBoxServiceHandler(boxOf31{}, rpc.HandlerOptions())
		server := transport.NewServer(handler, must(n.Boxes[0].Identity()))
		defer server.Close()
		go server.ServeTLS(must(n.Boxes[0].Host.Listen(h.To.Shards[0].Boxes[0].Address)), "", "")
		time.Sleep(30 * time.Second)
		if _, err := handover.Level(n.Context(), h.Dialer, h.To); err == nil || !strings.Contains(err.Error(), "upgrade it") {
			t.Errorf("with a newcomer's box of version 3.1, the leavers would be told %v", err)
		}
		server.Close()
		start(n.Boxes[0])
		h.Finish()
	})
}
