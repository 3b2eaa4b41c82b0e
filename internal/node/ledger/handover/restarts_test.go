package handover_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
)

func TestReplicasRestartWhileAnotherIsDown(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		open := openPoll(k.t, k.Network, time.Hour)
		k.Replicas[2].Kill()
		for restarting := 1; restarting <= 2; restarting++ {
			each(k.Replicas[:restarting], (*bubble.Node).Kill)
			start(k.Replicas[:2]...)
			open.vote()
		}
		open.requireAll()
	})
}

func TestAStayerThatFallsSilentAsAnEraBeginsStopsNobody(t *testing.T) {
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
