package handover_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
)

// dateBack does to a copy what tools do that keep files' times.
func dateBack(node *bubble.Node) {
	for _, path := range []string{filepath.Join(node.KeysDir, "floor"), filepath.Join(node.DataDir, "PROMISES")} {
		must(0, os.Chtimes(path, time.Time{}, must(os.Stat(path)).ModTime().Add(-time.Minute)))
	}
}

func TestEveryWayOfCopyingAMachineBackIsSeen(t *testing.T) {
	tryOnce := func(node *bubble.Node) {
		node.Start()
		time.Sleep(time.Second)
		node.Stop()
	}
	for name, restore := range map[string]func(node *bubble.Node, keys, data string){
		"data first": func(node *bubble.Node, keys, data string) {
			copyOver(node.DataDir, data)
			tryOnce(node)
			copyOver(node.KeysDir, keys)
		},
		"keys first": func(node *bubble.Node, keys, data string) {
			copyOver(node.KeysDir, keys)
			tryOnce(node)
			copyOver(node.DataDir, data)
		},
		"keys twice": func(node *bubble.Node, keys, data string) {
			copyOver(node.KeysDir, keys)
			copyOver(node.DataDir, data)
			tryOnce(node)
			copyOver(node.KeysDir, keys)
		},
		"over the old files": func(node *bubble.Node, keys, data string) {
			for _, c := range [][3]string{{node.KeysDir, keys, "floor"}, {node.DataDir, data, "PROMISES"}} {
				old, backup := filepath.Join(c[0], c[2]), filepath.Join(c[1], c[2])
				must(0, os.WriteFile(old, must(os.ReadFile(backup)), 0o600))
				must(0, os.Rename(old, backup))
				copyOver(c[0], c[1])
				must(0, os.Rename(backup, old))
			}
			dateBack(node)
		},
		"from version 3.0": func(node *bubble.Node, keys, data string) {
			must(0, os.Remove(filepath.Join(copyOver(node.KeysDir, keys), "ORIGIN")))
			must(0, os.Remove(filepath.Join(copyOver(node.DataDir, data), "ORIGIN")))
			dateBack(node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withKeepers(t, 2, 3, func(k *crew) {
				k.loseTwoOfThree(func(node *bubble.Node) func() {
					node.Stop()
					keys, data := copyOver(k.t.TempDir(), node.KeysDir), copyOver(k.t.TempDir(), node.DataDir)
					start(node)
					return func() { restore(node, keys, data) }
				})
				k.set(func() { k.barred = k.Replicas[1] })
				k.requireClosed(k.Replicas[0], k.Replicas[2])
			})
		})
	}
}

// lose resets from the third replica, which has missed a poll. It returns the first one's data from before that.
func (k *crew) lose() (applyAgain func(*bubble.Node), oldData string) {
	one, two, three := k.Replicas[0], k.Replicas[1], k.Replicas[2]
	three.Stop()
	openPoll(k.t, k.Network, time.Hour)
	each(k.Replicas, (*bubble.Node).Stop)
	oldData = copyOver(k.t.TempDir(), one.DataDir)
	plan, verdict := k.plan([]*bubble.Node{three, two, one})
	k.applyStopped(&plan, verdict)
	k.renewOffline(k.Replicas)
	start(k.Replicas...)
	time.Sleep(30 * time.Second) // for the operators' new keys
	return func(node *bubble.Node) { must(k.stopped(node).Apply(plan, ceremony.Consent{Loss: true})) }, oldData
}

func TestApplyingAPastLossAgainMakesNoEmptyDiskSound(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		applyAgain, _ := k.lose()
		k.publish()
		k.loseTwoOfThree(func(node *bubble.Node) func() {
			return func() {
				k.replaceMachine(node, false)
				applyAgain(node)
				applyAgain(node)
			}
		})
		k.set(func() { k.barred = k.Replicas[1] })
		k.requireClosed(k.Replicas[0], k.Replicas[2])
	})
}

func TestADataFolderFromBeforeALossRejoins(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		_, oldData := k.lose()
		k.Replicas[0].Kill()
		copyOver(k.Replicas[0].DataDir, oldData)
		k.Replicas[0].Start()
		k.Replicas[0].MayEnd()
		k.Replicas[0].AwaitReady()
	})
}
