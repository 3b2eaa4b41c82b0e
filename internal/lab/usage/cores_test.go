package usage

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestTicksCountOnlyOurCores(t *testing.T) {
	const stat = "cpu  900 0 0 900 0 0 0 900 0 0\ncpu0 30 0 10 30 10 0 0 20 7 0\ncpu1 0 0 0 0 0 0 0 100 0 0\nctxt 1\n"
	if busy, stolen := parseTicks(stat, []int{0}).since(ticks{}); busy != 0.6 || stolen != 0.2 {
		t.Errorf("%v was busy and %v stolen, want 0.6 and 0.2", busy, stolen)
	}
}

func TestTheLabKeepsOffTheNodesCores(t *testing.T) {
	all := ownCores()
	if len(all) < 2 {
		bugtest.Lack(t, "Linux with two cores")
	}
	cores, takeBack, err := SetAside(1)
	if err != nil || !slices.Equal(slices.Concat(ownCores(), cores), all) {
		t.Errorf("of %v the nodes have %v and the lab %v (%v)", all, cores, ownCores(), err)
	}
	takeBack()
	if _, _, err := SetAside(len(all)); err == nil || !slices.Equal(ownCores(), all) {
		t.Errorf("the lab was left with %v (%v)", ownCores(), err)
	}
}
