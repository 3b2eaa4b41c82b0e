package handover_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// loseAllAfter hands over, and then leaves the keepers with one copy of the ledger, and with the
// offline copies of their keys. The runbook has them make those before the era has a record.
func loseAllAfter(t *testing.T, n *bubble.Network, h *bubble.Handover) (published *genesis.Genesis) {
	offline := t.TempDir()
	for _, node := range append(n.Replicas[:3:3], h.Newcomers...) {
		must(0, os.CopyFS(filepath.Join(offline, node.Name), os.DirFS(node.KeysDir)))
	}
	h.Begin()
	awaitLevel(n, h, h.To)
	h.Leavers[0].Kill()
	must(n.Client.Era(n.Context()))
	copied := n.CopyLedger()
	for _, node := range n.Replicas {
		node.Kill()
		must(0, errors.Join(os.RemoveAll(node.DataDir), os.RemoveAll(node.KeysDir), os.CopyFS(node.KeysDir, os.DirFS(filepath.Join(offline, node.Name)))))
		for _, secret := range must(filepath.Glob(filepath.Join(node.KeysDir, "*.key"))) {
			must(0, os.Chmod(secret, 0o600))
		}
	}
	must(0, os.CopyFS(n.Replicas[0].DataDir, os.DirFS(copied)))
	return n.Client.Genesis()
}

// resetRestored requires the replicas to serve again, after a loss that some keepers sign.
// If they come in several groups, the plan must be refused until the last has signed.
func resetRestored(t *testing.T, g, seating *genesis.Genesis, replicas []*bubble.Node, keepers ...[]*bubble.Node) (next *genesis.Genesis) {
	var stopped []*ceremony.Stopped
	var reports []reset.Report
	for _, node := range replicas {
		s := must(ceremony.OpenStopped(g, node.KeysDir, node.DataDir, slog.New(slog.DiscardHandler)))
		report, err := s.Report(true)
		if err != nil {
			t.Fatalf("the floor of %s: %v", node.Name, err)
		}
		stopped, reports = append(stopped, s), append(reports, report)
	}
	plan := must(stopped[0].Plan(reports, seating))
	verdict := must(plan.Judge(g))
	time.Sleep(reset.LongestRefusal)
	for _, group := range keepers {
		if _, err := stopped[0].Apply(plan, ceremony.Consent{Loss: true}); !errors.Is(err, era.ErrUnsigned) {
			t.Fatalf("with %d signatures, applying gives %v", len(plan.Keepers), err)
		}
		for _, node := range group {
			must(0, plan.SignCharter(verdict, must(keyfile.Read(filepath.Join(filepath.Dir(node.KeysDir), "keeper.key")))))
		}
	}
	for i, s := range stopped {
		must(s.Apply(plan, ceremony.Consent{Loss: true}))
		replicas[i].Start()
	}
	time.Sleep(20 * time.Second)
	for _, node := range replicas {
		if err := node.Ready(); err != nil {
			t.Errorf("%s: %v", node.Name, err)
		}
	}
	return verdict.Next
}

func TestAResetWithOfflineKeysGoesByTheErasOfTheGenesisFile(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
		h := n.PrepareHandover(4)
		next := resetRestored(t, loseAllAfter(t, n, h), nil, append(n.Replicas[:3:3], h.Newcomers...), n.Replicas[:3])
		if next.Roster().Seat(h.From.Replicas[3].Key) >= 0 {
			t.Error("the leaver has its seat back")
		}
	})
}

func TestALossThatDropsASeatKeepsOlderPollsBallots(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
		ended := openPoll(t, n, 12*time.Second)
		ended.poll.Result()
		time.Sleep(2 * time.Second)
		for _, node := range n.Replicas {
			node.Stop()
		}
		fewer := *n.Genesis
		fewer.Replicas, fewer.Signers = fewer.Replicas[:3], 2
		resetRestored(t, n.Genesis, &fewer, n.Replicas[:3], n.Replicas)
		ended.check()
		checkNetwork(t, n)
	})
}

func TestALossWaitsForTheKeepersOfAHandoverThatOnlyItsCopyHas(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
		h := n.PrepareHandover(4)
		loseAllAfter(t, n, h)
		resetRestored(t, n.Genesis, nil, append(n.Replicas[:3:3], leaverAsFounded(h)), append(n.Replicas[:2:2], h.Leavers...), n.Replicas[2:3])
	})
}

// leaverAsFounded has it forget the handover too.
func leaverAsFounded(h *bubble.Handover) *bubble.Node {
	leaver := h.Leavers[0]
	return must(leaver, errors.Join(os.RemoveAll(leaver.DataDir), os.Remove(filepath.Join(leaver.KeysDir, "eras.json"))))
}

func TestALossTakesAwayAHandoverThatFollowedALoss(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(1), func(t *testing.T, n *bubble.Network) {
		lose := func(since func()) {
			old := n.CopyLedger()
			since()
			if n.ResetTo(old).Loss == "" {
				t.Fatal("the test missed its case: nothing is lost")
			}
			n.Start()
			time.Sleep(20 * time.Second) // for the operators' new keys
		}
		ended := openPoll(t, n, 12*time.Second)
		ended.poll.Result()
		lose(func() { openPoll(t, n, time.Hour) })
		lose(func() { openPoll(t, n, time.Hour).handOver(n.PrepareHandover(4)) })
		ended.check()
		checkNetwork(t, n)
	})
}
