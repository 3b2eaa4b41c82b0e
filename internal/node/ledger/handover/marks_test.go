package handover_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/node/ledger/restored"
)

func foldersOf(node *bubble.Node) restored.Folders {
	return restored.Folders{Keys: node.KeysDir, Data: node.DataDir}
}

// moveAll leaves every replica stopped on copies of its folders, with the mark that a start would make.
func (k *crew) moveAll() {
	openPoll(k.t, k.Network, time.Hour)
	each(k.Replicas, (*bubble.Node).Stop)
	for _, node := range k.Replicas {
		home := filepath.Dir(node.KeysDir)
		copyOver(home, copyOver(k.t.TempDir(), home))
		must(0, foldersOf(node).Check())
	}
}

func TestTouchingAReplicasOwnMarkDeclaresItOld(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		k.moveAll()
		for _, node := range k.Replicas {
			now := must(os.Stat(node.KeysDir)).ModTime() // by the file system's clock
			must(0, os.Chtimes(filepath.Join(node.KeysDir, restored.MarkName), now, now))
		}
		k.requireClosed(k.Replicas...)
	})
}

func TestAMovedNetworkThatIsKilledAsItOpensOpensAgain(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		k.moveAll()
		for _, node := range k.Replicas {
			time.Sleep(37 * time.Millisecond) // so that each looks at its mark at other moments
			node.Start()
		}
		marked := func() (count int) {
			for _, node := range k.Replicas {
				if foldersOf(node).Marked() {
					count++
				}
			}
			return count
		}
		for began := time.Now(); marked() == 3 && time.Since(began) < 10*time.Second; {
			time.Sleep(time.Millisecond)
		}
		each(k.Replicas, (*bubble.Node).Kill)
		if marked() != 2 {
			k.t.Fatalf("the kill left %d marks, and not two", marked())
		}
		start(k.Replicas...)
	})
}

// setModesAgain does to files' times what chown -R does.
func setModesAgain(node *bubble.Node) {
	must(0, filepath.Walk(filepath.Dir(node.KeysDir), func(path string, info fs.FileInfo, err error) error {
		return os.Chmod(path, must(info, err).Mode())
	}))
}

func newModesBesideAnEmptyDisk(t *testing.T, crashed bool) {
	withKeepers(t, 2, 3, func(k *crew) {
		open := openPoll(k.t, k.Network, time.Hour)
		each(k.Replicas, (*bubble.Node).Stop)
		stopped := filepath.Join(k.Replicas[0].DataDir, "STOPPED")
		if crashed {
			must(0, os.Remove(stopped))
		} else if len(must(os.ReadFile(stopped))) == 0 {
			k.t.Log("this file system keeps no times of birth, so there is nothing to check")
			start(k.Replicas...)
			return
		}
		must(0, os.RemoveAll(k.Replicas[2].DataDir))
		each(k.Replicas[1:], (*bubble.Node).Start)
		time.Sleep(time.Second)
		setModesAgain(k.Replicas[0])
		start(k.Replicas...)
		open.vote()
		open.requireAll()
	})
}

func TestAChangeOfModeAfterAStopIsNoRestore(t *testing.T) { newModesBesideAnEmptyDisk(t, false) }

func TestBugAChangeOfModeAfterACrashCountsAsARestore(t *testing.T) {
	if bugtest.Open(t, `is not ready: .*were restored from copies`) {
		return
	}
	newModesBesideAnEmptyDisk(t, true)
}

func TestAMovedLaggardDoesNotPassTwoRestoresOffAsAMove(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		homes := map[string]string{}
		for _, node := range k.Replicas {
			node.Stop()
			home := filepath.Dir(node.KeysDir)
			homes[home] = copyOver(k.t.TempDir(), home)
			if node != k.Replicas[2] {
				start(node)
			}
			openPoll(k.t, k.Network, time.Hour)
		}
		each(k.Replicas, (*bubble.Node).Stop)
		for home, copied := range homes {
			copyOver(home, copied)
		}
		k.requireClosed(k.Replicas...)
	})
}
