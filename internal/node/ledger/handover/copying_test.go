package handover_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/keeper"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
)

// Each of three signed for the ballots. The newcomer starts from the folder of the fourth, to save copying.
func TestABoxThatIsSeededFromAnotherKeepersFolderFetchesWhatItOwes(t *testing.T) {
	for name, deleted := range map[string][]string{"with its stamp": nil, "without": {"BOX", "BOX.copy"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
				lender := n.Replicas[0]
				lender.Kill()
				ended := openPoll(t, n, 20*time.Second)
				ended.poll.Result()
				n.Start()
				h := n.PrepareHandover(4)
				awaitLevel(n, h, h.From)
				lender.Stop()
				seeded := keeper.BoxDir(h.Newcomers[0].DataDir)
				must(0, os.CopyFS(seeded, os.DirFS(keeper.BoxDir(lender.DataDir))))
				for _, name := range deleted {
					must(0, os.Remove(filepath.Join(seeded, name)))
				}
				lender.Start()
				h.Begin()
				h.Finish()

				for _, node := range n.Replicas[1:3] { // a ballot survives the loss of any two disks
					node.Kill()
					must(0, os.RemoveAll(keeper.BoxDir(node.DataDir)))
					node.Start()
				}
				ended.check()
			})
		})
	}
}

// Each replica moves to an empty machine, on a thin link, as soon as the one before is ready. It is restarted while it copies.
func TestReplicasThatAreReplacedInTurnKeepEveryBallot(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
		ended := openPoll(t, n, 20*time.Second)
		for range 10 {
			ended.vote()
		}
		ended.poll.Result()
		var hosts []*memnet.Host
		for _, node := range n.Replicas {
			hosts = append(hosts, node.Host)
		}
		for _, node := range n.Replicas {
			node.Wipe()
			node.Host.SetRate(100<<10, hosts...)
			node.Start()
			time.Sleep(500 * time.Millisecond)
			node.Restart()
			node.AwaitReady()
			if missing := node.Metric("quorumglass_box_ballots_missing"); missing > 0 || node.Metric("quorumglass_box_live_bytes") == 0 {
				t.Errorf("%s is ready with an empty box, or one that lacks %v ballots", node.Name, missing)
			}
		}
		ended.check()
	})
}

// The new machine has a copy of the box from before the votes. It has no data, or all its folders are of that time.
func TestAReplicaThatIsMovedWithAnOldBoxIsNotReadyWithoutItsBallots(t *testing.T) {
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored: ", restored), func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
				node, copies := n.Replicas[3], map[string]string{}
				folders := []string{keeper.BoxDir(node.DataDir)}
				if restored {
					folders = append(folders, node.DataDir, node.KeysDir)
				}
				node.Stop()
				for _, folder := range folders {
					copies[folder] = folder + ".old"
					must(0, os.CopyFS(copies[folder], os.DirFS(folder)))
				}
				node.Start()
				node.AwaitReady()
				ended := openPoll(t, n, 20*time.Second)
				for range 10 {
					ended.vote()
				}
				ended.poll.Result()

				node.Wipe()
				for folder, old := range copies {
					must(0, errors.Join(os.RemoveAll(folder), os.Rename(old, folder)))
				}
				must(0, os.Chmod(filepath.Join(node.KeysDir, "identity.key"), 0o600))
				node.Host.SetRate(100<<10, n.Replicas[0].Host, n.Replicas[1].Host, n.Replicas[2].Host)
				node.Start()
				time.Sleep(500 * time.Millisecond)
				node.Restart()
				node.AwaitReady()
				if missing := node.Metric("quorumglass_box_ballots_missing"); missing > 0 || node.Metric("quorumglass_box_live_bytes") == 0 {
					t.Errorf("it is ready with an empty box, or one that lacks %v ballots", missing)
				}
			})
		})
	}
}

func TestALeaverGivesItsMetrics(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
		openPoll(t, n, time.Hour)
		leaver, h := n.Replicas[3], n.PrepareHandover(4)
		h.Begin()
		time.Sleep(5 * time.Second)
		if leaver.Metric("quorumglass_box_disk_bytes") == 0 {
			t.Error("its box seems to hold nothing")
		}
		h.Finish()
	})
}
