package ceremony

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func newFounder(t *testing.T, folder string, number int) Founder {
	home := t.TempDir()
	return Founder{folder, number, keyfile.Public(NewKeys(1)[0]), filepath.Join(home, "keys"), filepath.Join(home, "data")}
}

func planForTwo(t *testing.T) (folder string) {
	folder = t.TempDir()
	must(0, Plan(folder, genesis.New("test", "toy"), []string{"a:1", "b:1"}))
	return folder
}

// Whoever carries the files shows a keeper a card of their own, and keeps the value
// that is dealt to it. The keeper must not then use that polynomial with the true card.
func TestAKeeperDealsToOneSetOfCards(t *testing.T) {
	t.Parallel()
	folder := planForTwo(t)
	victim := newFounder(t, folder, 1)
	must(newFounder(t, folder, 2).Join())
	must(victim.Join())
	must(0, errors.Join(os.Remove(filepath.Join(folder, "card-2.json")), os.Remove(filepath.Join(folder, "deal-1.json"))))

	must(newFounder(t, folder, 2).Join())
	_, err := victim.Join()
	if err == nil || !strings.Contains(err.Error(), "dealt to other cards") || home.Exists(filepath.Join(folder, "deal-1.json")) {
		t.Errorf("got %v", err)
	}
}

func TestALostDataFolderIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	folder := planForTwo(t)
	first, second := newFounder(t, folder, 1), newFounder(t, folder, 2)
	must(first.Join())
	must(second.Join())
	if must(first.Join()).Genesis == nil {
		t.Fatal("with every file there, the founding has not finished")
	}
	must(0, os.RemoveAll(first.DataDir))
	if _, err := first.Join(); !errors.Is(err, ErrFounded) || home.Exists(first.DataDir) {
		t.Errorf("got %v", err)
	}
}

// A kill while a key is written can leave it under a temporary name too.
func TestAFoundingLeavesNoCopyOfItsSeed(t *testing.T) {
	t.Parallel()
	folder := planForTwo(t)
	first, second := newFounder(t, folder, 1), newFounder(t, folder, 2)
	must(first.Join())
	left := filepath.Join(first.KeysDir, ".tmp-123")
	must(0, os.Link(filepath.Join(first.KeysDir, seedFile), left))
	must(second.Join())
	if must(first.Join()).Genesis == nil || home.Exists(left) {
		t.Error("the founding has not finished, or its seed is still there")
	}
}

// The ids are compared after the last round, which has also stamped the data folder.
func TestAFoundingStartsAgainAsTheRunbookSays(t *testing.T) {
	t.Parallel()
	runbook := must(os.ReadFile("../../../../docs/runbook.md"))
	emptied := regexp.MustCompile(`start again with empty ([a-z ]+) folders`).FindSubmatch(runbook)
	if emptied == nil {
		t.Fatal("the runbook does not say how to start again")
	}
	founders := []Founder{newFounder(t, "", 1), newFounder(t, "", 2)}
	for range 2 {
		folder := planForTwo(t)
		founders[0].Folder, founders[1].Folder = folder, folder
		for _, i := range []int{0, 1, 0, 1} {
			if _, err := founders[i].Join(); err != nil {
				t.Fatal(err)
			}
		}
		for _, founder := range founders {
			for name := range strings.SplitSeq(string(emptied[1]), " and ") {
				must(0, os.RemoveAll(filepath.Join(filepath.Dir(founder.KeysDir), name)))
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
