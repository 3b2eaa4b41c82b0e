package count

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestBugAMotionInUnknownWordsCanHaveItsSidesSwapped(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	for _, options := range [][]string{
		{"Keep the hall", "Sell the hall", "Abstain"},
		{"Not in favour of the sale", "In favour of the sale", "Abstain"},
		{"I do not approve", "I do approve", "Abstain"},
		{"We do not approve", "We approve", "Abstain"},
	} {
		if CheckSides(options) == nil {
			t.Errorf("a motion to sell the hall counts %q as for", options[0])
		}
	}
}

func TestBugAMotionWhoseForIsADenialIsRefused(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	if err := CheckSides([]string{"Not for profit", "For profit", "Abstain"}); err != nil {
		t.Errorf("a motion to stay not for profit is refused: %v", err)
	}
}
