package rules_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestANetworkSellsNoMoreBatchesThanItTakes(t *testing.T) {
	g := newGenesis(bfv.Toy, 0)
	g.BatchCapacity, g.Gateways = 12, networkGateways("a", "b")
	w := newWorld(t, g)
	ask := func(voters uint32, opens, closes time.Duration) api.Reason {
		spec := w.spec() // voters have five seconds after the close
		spec.MaxVoters, spec.MaxWeight, spec.Fee = voters, uint64(voters), 0
		spec.OpensMs, spec.ClosesMs = epoch.Add(opens).UnixMilli(), epoch.Add(closes).UnixMilli()
		return api.ReasonOf(w.submit(w.request("alice", spec), 0).Err)
	}
	const taken, full = api.Reason_REASON_UNSPECIFIED, api.Reason_REASON_NETWORK_FULL
	for i, test := range []struct {
		voters        uint32
		opens, closes time.Duration
		want          api.Reason
	}{
		// Each of these makes five batches a second at its close, and next to none before.
		{50, 0, time.Hour, taken},
		{50, 0, time.Hour, taken},
		{50, 0, time.Hour, full},
		{50, 0, time.Hour + 5*time.Second, taken},
		// This one makes five a second throughout the time in which the first two close.
		{400, time.Hour - time.Second, time.Hour + time.Minute, full},
		{400, 2 * time.Hour, 2*time.Hour + time.Minute, taken},
	} {
		if got := ask(test.voters, test.opens, test.closes); got != test.want {
			t.Errorf("request %d got %s, want %s", i+1, got.Name(), test.want.Name())
		}
	}
}

func TestTheFirstEditionKnowsNoCapacityOfBatches(t *testing.T) {
	w, settings := oldWorld(t), genesis.Nominal()
	settings.BatchCapacity = 1
	if err := w.submit(w.amend(1, settings), 0).Err; api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
		t.Errorf("got %v", err)
	}
	w.upgrade()
	w.must(w.amend(1, settings))
}
