package count

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestBugAMotionInUnknownWordsCanHaveItsSidesSwapped(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	if CheckSides([]string{"Keep the hall", "Sell the hall", "Abstain"}) == nil {
		t.Error("a motion to sell the hall counts votes to keep it as for")
	}
}
