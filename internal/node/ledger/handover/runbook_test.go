package handover_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/keeper"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
)

var years = flag.Int("years", 1, "how many random orders of the runbook's steps to play")

// loseTwoOfThree leaves every replica stopped. Only the second has the last ballot, since the first has been restored.
func (k *crew) loseTwoOfThree(backUp func(*bubble.Node) func()) *electorate {
	open := openPoll(k.t, k.Network, time.Hour)
	restore := backUp(k.Replicas[0])
	k.Replicas[2].Kill()
	open.vote()
	k.Kill()
	restore()
	return open
}

func (k *crew) requireClosed(nodes ...*bubble.Node) {
	k.t.Helper()
	each(nodes, (*bubble.Node).Start)
	time.Sleep(10 * time.Second)
	for _, node := range nodes {
		if err := node.Ready(); err == nil || !strings.Contains(err.Error(), "see the runbook") {
			k.t.Fatalf("without a confirmed ballot, %s says %v", node.Name, err)
		}
	}
	each(nodes, (*bubble.Node).Kill)
}

func TestABarBesideARestoredMachineKeepsTheLedgerClosed(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		open := k.loseTwoOfThree(k.backUp)
		k.set(func() { k.barred = k.Replicas[1] })
		rest := []*bubble.Node{k.Replicas[2], k.Replicas[0]}
		k.requireClosed(rest...)
		k.requireClosed(rest...) // a restart does not launder it
		if _, verdict := k.plan(rest); verdict.Loss == "" {
			k.t.Errorf("a plan without the ballot loses nothing: %+v", verdict)
		}
		k.set(func() { k.barred = nil })
		k.Start()
		open.requireAll()

		// Once it has caught up it counts again.
		each(k.Replicas, (*bubble.Node).Kill)
		k.set(func() { k.barred = k.Replicas[1] })
		start(rest...)
	})
}

func TestAnEmptyDiskBesideARestoredMachineKeepsTheLedgerClosed(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		k.loseTwoOfThree(k.backUp)
		k.replaceMachine(k.Replicas[1], false)
		k.requireClosed(k.Replicas...)
	})
}

func TestAnEmptyDiskBesideOldDataWithATrueFloorKeepsTheLedgerClosed(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		k.loseTwoOfThree(func(node *bubble.Node) func() {
			backup := k.CopyLedger()
			return func() { copyOver(node.DataDir, backup) }
		})
		k.replaceMachine(k.Replicas[1], false)
		k.requireClosed(k.Replicas...)
	})
}

func TestANetworkThatIsMovedByCopyingServes(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint("replicas=", replicas), func(t *testing.T) {
			withKeepers(t, replicas/2+1, replicas, func(k *crew) {
				open := openPoll(k.t, k.Network, time.Hour)
				each(k.Replicas, (*bubble.Node).Stop)
				for _, node := range k.Replicas {
					home := filepath.Dir(node.KeysDir)
					copyOver(home, copyOver(k.t.TempDir(), home))
				}
				start(k.Replicas...)
				open.vote()
				open.requireAll()
			})
		})
	}
}

// snapshot is backUp by an image of the disk, which brings the very same files back.
func snapshot(node *bubble.Node) (restore func()) {
	node.Stop()
	home := filepath.Dir(node.KeysDir)
	must(0, os.Rename(home, home+".image"))
	copyOver(home, home+".image")
	start(node)
	return func() { must(0, errors.Join(os.RemoveAll(home), os.Rename(home+".image", home))) }
}

func TestABarBesideADeclaredSnapshotKeepsTheLedgerClosed(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		k.loseTwoOfThree(snapshot)
		must(0, os.WriteFile(filepath.Join(k.Replicas[0].KeysDir, "restored"), nil, 0o600))
		k.set(func() { k.barred = k.Replicas[1] })
		k.requireClosed(k.Replicas[0], k.Replicas[2])
	})
}

func TestABroughtFloorNeverFalls(t *testing.T) {
	for _, published := range []bool{true, false} {
		t.Run(fmt.Sprint("published=", published), func(t *testing.T) {
			withKeepers(t, 2, 3, func(k *crew) {
				if k.handOver(0, 3); published {
					k.publish()
				}
				one, three := k.Replicas[0], k.Replicas[2]
				open := openPoll(k.t, k.Network, time.Hour)
				one.Stop()
				open.vote()
				k.Kill()
				before := must(floor.Read(three.KeysDir))
				k.replaceMachine(three, true)
				one.Start()
				three.Start()
				time.Sleep(10 * time.Second)
				k.Kill()
				if after := must(floor.Read(three.KeysDir)); after != before {
					k.t.Errorf("the floor went from %d to %d", before.N, after.N)
				}
				k.publish()
				if _, verdict := k.plan([]*bubble.Node{one, three}); !slices.Equal(verdict.Off, []int{3}) || verdict.Loss == "" {
					k.t.Errorf("a plan without the last ballot has the verdict %+v", verdict)
				}
			})
		})
	}
}

func TestAnOfflineCopyStartsAfterHandoversWithAnyGenesisFile(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		k.handOver(0, 3)
		k.handOver(0, 2)
		for range 2 {
			for _, node := range k.Replicas {
				k.replaceMachine(node, false)
				start(node)
			}
			k.publish()
		}
	})
}

// resetWithoutLoss leaves one copy of the ledger, and as few true floors as will do.
func (k *crew) resetWithoutLoss(order []*bubble.Node) {
	time.Sleep(2 * time.Second) // for all to sign the same log
	each(order, (*bubble.Node).Kill)
	for _, node := range order[1:] {
		must(0, os.RemoveAll(node.DataDir))
	}
	restored := order[(len(order)+1)/2:]
	for _, node := range restored {
		k.replaceMachine(node, false)
	}
	plan, verdict := k.plan(order, restored...)
	if verdict.Loss != "" {
		k.t.Fatalf("a plan from a whole copy has the verdict %+v", verdict)
	}
	k.apply(plan, verdict)
}

func TestOfflineCopiesFromAHandoverTakePartInAResetWithoutLoss(t *testing.T) {
	withKeepers(t, 3, 4, func(k *crew) {
		k.handOver(0, 4)
		k.publish()
		open := openPoll(k.t, k.Network, time.Hour)
		k.resetWithoutLoss(k.Replicas)
		open.vote()
		open.requireAll()
	})
}

func TestARaisedQPutsEarlierBallotsOnQBoxes(t *testing.T) {
	withKeepers(t, 3, 5, func(k *crew) {
		each(k.Replicas[3:], (*bubble.Node).Kill)
		ended, open := openPoll(k.t, k.Network, 20*time.Second), openPoll(k.t, k.Network, time.Minute)
		ended.poll.Result()
		start(k.Replicas...)
		k.handOver(4)
		for _, node := range k.Replicas[:3] {
			node.Kill()
			must(0, os.RemoveAll(keeper.BoxDir(node.DataDir)))
		}
		start(k.Replicas...)
		ended.check()
		open.check()
	})
}

func TestBoxesThatStartFindReplicasThatHaveMoved(t *testing.T) {
	withKeepers(t, 3, 4, func(k *crew) {
		each(k.Replicas[:3], k.move)
		for _, node := range k.Replicas {
			node.Stop()
			start(node)
		}
		k.awaitLevel()
	})
}

func TestNodesKeepMovedReplicasAcrossALoss(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		for _, node := range k.Replicas {
			k.move(node)
			openPoll(k.t, k.Network, time.Hour)
			time.Sleep(30 * time.Second)
		}
		old := k.CopyLedger()
		openPoll(k.t, k.Network, time.Hour)
		if k.ResetTo(old).Loss == "" {
			k.t.Fatal("the test missed its case: nothing is lost")
		}
		start(k.Replicas...)
		time.Sleep(30 * time.Second) // for the operators' new keys
		openPoll(k.t, k.Network, 20*time.Second).check()
	})
}

// Each order has every step once. A ballot is cast after each, and none may go missing.
func TestTheRunbookInRandomOrder(t *testing.T) {
	for seed := range uint64(*years) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			withKeepers(t, 3, 4+int(seed%2), func(k *crew) { k.playYears(rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func (k *crew) playYears(random *rand.Rand) {
	const life = 5 * time.Minute
	open := openPoll(k.t, k.Network, life)
	handOver := func(signers int, seats ...int) {
		k.handOver(signers, seats...)
		k.publish()
	}
	// Each step is given the replicas in a random order.
	steps := []struct {
		name string
		take func(order []*bubble.Node)
	}{
		{"replace a keeper", func(order []*bubble.Node) { handOver(0, order[0].Index+1) }},
		{"go to 4 of 5", func([]*bubble.Node) { handOver(4, 5) }},
		{"move a replica", func(order []*bubble.Node) { k.move(order[0]) }},
		{"replace a machine", func(order []*bubble.Node) { k.replaceMachine(order[0], random.IntN(2) == 0) }},
		{"reset", k.resetWithoutLoss},
		{"restore one, and bar another", func(order []*bubble.Node) {
			restore := k.backUp(order[1])
			open.vote()
			each(order, (*bubble.Node).Kill)
			restore()
			k.set(func() { k.barred = order[0] })
			start(order[1:]...)
			open.vote()
			open.requireAll()
			each(order, (*bubble.Node).Kill)
			k.set(func() { k.barred = nil })
		}},
		{"restore more than the allowance, and reset with loss", func(order []*bubble.Node) {
			var restores []func()
			signers := k.present().Signers
			for _, node := range order[:signers] {
				restores = append(restores, k.backUp(node))
			}
			each(order[signers:], (*bubble.Node).Kill)
			open.vote()
			each(order, (*bubble.Node).Kill)
			for _, restore := range restores {
				restore()
			}
			k.requireClosed(order...)
			plan, verdict := k.plan(order)
			if verdict.Loss == "" {
				k.t.Fatalf("a plan without the last ballot has the verdict %+v", verdict)
			}
			k.apply(plan, verdict)
			k.renewOffline(order)
			time.Sleep(20 * time.Second) // for the operators' new keys
			k.publish()
			open = openPoll(k.t, k.Network, life)
		}},
	}
	for _, i := range random.Perm(len(steps)) {
		order := slices.Clone(k.Replicas)
		random.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
		k.t.Log(steps[i].name, "from", order[0].Name)
		steps[i].take(order)
		start(k.Replicas...)
		k.awaitLevel()
		open.vote()
		open.requireAll()
	}
	open.check()
}
