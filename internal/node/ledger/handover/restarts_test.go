package handover_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
)

func TestBugAStayerThatFallsSilentAsAnEraBeginsStopsTheLedger(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	withKeepers(t, 3, 4, func(k *crew) {
		open := openPoll(k.t, k.Network, time.Hour)
		h, old := k.PrepareWish(handover.Wish{}, 4), slices.Clone(k.Replicas)
		hasEntered := func(node *bubble.Node) bool {
			_, err := os.Stat(filepath.Join(node.KeysDir, eras.RecordsName))
			return err == nil
		}
		go func() {
			for !slices.ContainsFunc(old, hasEntered) && !k.t.Failed() {
				time.Sleep(10 * time.Millisecond)
			}
			old[2].Cut()
		}()
		h.Begin()
		time.Sleep(5 * time.Second)
		start(old[0], old[1], h.Newcomers[0])
		open.vote()
		open.requireAll()
	})
}

func TestAnOldDiskAndALaggardWaitForTheReplicaThatIsDown(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		open := k.loseTwoOfThree(snapshot)
		k.Replicas[0].Start()
		k.Replicas[2].Start()
		time.Sleep(10 * time.Second)
		if k.Replicas[0].Ready() == nil || k.Replicas[2].Ready() == nil {
			k.t.Fatal("the ledger opened without a confirmed ballot")
		}
		k.Start()
		open.requireAll()
	})
}
