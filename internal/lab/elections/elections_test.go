package elections

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

var (
	firstSeed = flag.Uint64("seed", 5, "the first seed to play")
	seeds     = flag.Uint64("seeds", 0, "how many seeds to play through each front end (default a few)")
)

func TestMain(m *testing.M) {
	vault.WorkFactor = 4
	flag.Set("test.parallel", "6") // games on processes mostly wait
	os.Exit(m.Run())
}

func TestTheConsole(t *testing.T) { playOnSimulatedTime(t, newConsole) }

func TestTheGoClient(t *testing.T) { playOnSimulatedTime(t, newGoProgram) }

func TestTheCommands(t *testing.T) { playOnProcesses(t, newCommands) }

func TestTheModule(t *testing.T) { playOnProcesses(t, newNodeProgram) }

func playOnSimulatedTime(t *testing.T, newFront newFront) {
	const usualSeeds = 3
	eachSeed(t, usualSeeds, func(t *testing.T, seed uint64) (asked, accepted int) {
		onSimulatedTime(t, func(t *testing.T, s stage) { asked, accepted = play(t, s, newFront, seed) })
		return asked, accepted
	})
}

func playOnProcesses(t *testing.T, newFront newFront) {
	const usualSeeds = 2
	t.Parallel()
	s := ofProcesses(t)
	eachSeed(t, usualSeeds, func(t *testing.T, seed uint64) (asked, accepted int) {
		t.Parallel()
		return play(t, s, newFront, seed)
	})
}

// eachSeed fails a front end that keeps to the model by refusing nearly everything.
func eachSeed(t *testing.T, usualSeeds uint64, play func(*testing.T, uint64) (asked, accepted int)) {
	var mu sync.Mutex
	var allAsked, allAccepted int
	t.Cleanup(func() {
		if t.Logf("%d of %d changes during an election were accepted", allAccepted, allAsked); 3*allAccepted < allAsked {
			t.Error("that is under a third")
		}
	})
	for i := range cmp.Or(*seeds, usualSeeds) {
		t.Run(fmt.Sprint("seed ", *firstSeed+i), func(t *testing.T) {
			asked, accepted := play(t, *firstSeed+i)
			mu.Lock()
			defer mu.Unlock()
			allAsked, allAccepted = allAsked+asked, allAccepted+accepted
		})
	}
}
