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

// loseInHandover has a replica fall silent for good as soon as any has entered the next era, in which the last seat has a newcomer.
// It returns the others of that era.
func (k *crew) loseInHandover(lost func(*bubble.Handover) *bubble.Node) []*bubble.Node {
	h, old := k.PrepareWish(handover.Wish{}, len(k.Replicas)), slices.Clone(k.Replicas)
	hasEntered := func(node *bubble.Node) bool {
		_, err := os.Stat(filepath.Join(node.KeysDir, eras.RecordsName))
		return err == nil
	}
	victim := lost(h)
	go func() {
		for !slices.ContainsFunc(old, hasEntered) && !k.t.Failed() {
			time.Sleep(10 * time.Millisecond)
		}
		victim.Cut()
	}()
	h.Begin()
	time.Sleep(5 * time.Second)
	return slices.DeleteFunc(slices.Clone(k.Replicas), func(node *bubble.Node) bool { return node == victim })
}

func goOnWithout(t *testing.T, signers, replicas int, lost func(*crew, *bubble.Handover) *bubble.Node) {
	withKeepers(t, signers, replicas, func(k *crew) {
		open := openPoll(k.t, k.Network, time.Hour)
		start(k.loseInHandover(func(h *bubble.Handover) *bubble.Node { return lost(k, h) })...)
		open.vote()
		open.requireAll()
	})
}

func aStayer(k *crew, _ *bubble.Handover) *bubble.Node   { return k.Replicas[1] }
func aNewcomer(_ *crew, h *bubble.Handover) *bubble.Node { return h.Newcomers[0] }

func TestTheLedgerGoesOnIfAReplicaFallsSilentAsAnEraBegins(t *testing.T) {
	t.Run("a stayer of four", func(t *testing.T) { goOnWithout(t, 3, 4, aStayer) })
	t.Run("a stayer of five", func(t *testing.T) { goOnWithout(t, 4, 5, aStayer) })
	t.Run("the newcomer of three", func(t *testing.T) { goOnWithout(t, 2, 3, aNewcomer) })
}

func TestBugAStayerOfThreeThatFallsSilentAsAnEraBeginsStopsTheLedger(t *testing.T) {
	if bugtest.Open(t, `is not ready: .*waiting for enough replicas to sign its log`) {
		return
	}
	goOnWithout(t, 2, 3, aStayer)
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
