package sim

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// In each seed one replica of three refuses falsely, and another is out about the close.
func TestBugALiarAndAnAbsentReplicaMakeAPollFailLate(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	for _, seed := range []uint64{41029599, 41040796, 41081105} {
		if found := Run(Draw(seed), nil).Violations; len(found) > 0 {
			t.Errorf("seed %d: %v", seed, found)
		}
	}
}
