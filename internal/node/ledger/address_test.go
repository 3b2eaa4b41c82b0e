package ledger

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// opens reports whether some replicas all say that they are open, within the limit.
func (k *keepers) opens(limit time.Duration, replicas ...int) bool {
	deadline := time.Now().Add(limit)
	for _, i := range replicas {
		for !k.status(i).GetOpen() {
			if time.Now().After(deadline) {
				return false
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	return true
}

// lieAboutAddress runs replica 3 for a few seconds with an address of its choice.
// The other keepers then bar it, as the runbook says, and it is never heard from again.
func (k *keepers) lieAboutAddress(address string) {
	k.close()
	k.nodes[2].Kill()
	k.flags = []string{"--advertise", address}
	k.start(2)
	time.Sleep(4 * time.Second)
	if crash := k.nodes[2].TakeCrash(); crash != nil {
		k.t.Fatalf("the liar did not run: %.300v", crash)
	}
	for _, node := range k.nodes {
		node.Kill()
	}
	k.flags = []string{"--bar", "3"}
	k.start(0, 1)
}

func TestALiarsAddressOutlastsTheBarAndTheReset(t *testing.T) {
	for name, length := range map[string]int{"short": 20, "long": 20_000} {
		t.Run(name, func(t *testing.T) {
			k := newKeepers(t, 3, 2)
			k.lieAboutAddress(strings.Repeat("a", length) + ":7400")
			if k.opens(20*time.Second, 0, 1) {
				return
			}
			t.Error("with the liar barred and gone, the honest replicas stay closed for 20 s")

			k.reset(0, true, "Nothing that was confirmed is lost", k.floors(0, 1)...)
			for i := range 2 {
				k.reset(i, true, "--bar 3", "apply", "plan.json")
			}
			k.start(0, 1)
			if !k.opens(20*time.Second, 0, 1) {
				t.Error("and for 20 s after a reset")
			}
		})
	}
}

func TestALiarsAddressBreaksGetStatusForGood(t *testing.T) {
	k := newKeepers(t, 3, 2)
	k.lieAboutAddress("\xff:7400")
	time.Sleep(3 * time.Second)
	k.accept(k.signed(k.treasury, transfer(newKey(), 1), nil))
	for i := range 2 {
		ctx, cancel := context.WithTimeout(hedge.Pin(k.ctx, i), 5*time.Second)
		defer cancel()
		if _, err := k.client.Status(ctx); err != nil {
			t.Errorf("with the liar barred and gone, replica %d: %v", i+1, err)
		}
	}
}

// An idle operator has a watch, and seldom asks anything.
func TestAWatchFollowsReplicasThatAllMove(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Ledgers: 3})
	w := worldOf(t, network)
	idle := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	defer idle.Close()
	var told atomic.Pointer[api.WatchJobsResponse]
	var streams atomic.Int64
	go idle.Stand(t.Context(), func() *api.WatchJobsRequest { return &api.WatchJobsRequest{KeepaliveMs: 200} }, func(response *api.WatchJobsResponse, first bool) error {
		if first {
			streams.Add(1)
		}
		if response.Addresses != nil {
			told.Store(response)
		}
		return nil
	})
	eventually(t, "the watch begins", func() bool { return streams.Load() > 0 })

	for _, node := range network.Ledgers[:2] {
		w.settle()
		node.Kill()
		host, _, _ := net.SplitHostPort(node.Address)
		node.Address = must(devnet.FreePorts(host, 20000+100*node.Index)(node))
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
		eventually(t, "the watch tells of the move", func() bool {
			addresses := told.Load().GetAddresses()
			return addresses != nil && addresses[node.Index] == node.Address
		})
	}
	w.settle()
	network.Ledgers[2].Kill()
	eventually(t, "the watcher reads from a replica that has moved", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := idle.GetSettings(ctx, new(api.GetSettingsRequest))
		return err == nil
	})
}
