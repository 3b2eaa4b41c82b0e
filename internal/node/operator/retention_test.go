package operator

import (
	"errors"
	"math"
	"testing"
	"time"
)

func TestBugAPollWithLostBallotsKeepsItsOtherPiecesPastItsRetention(t *testing.T) {
	const round = 30 * time.Minute
	for _, err := range []error{nil, errors.New("no gateway could rebuild it")} {
		kept := keptJob{retry: round}
		if next := kept.checked(findings{missing: 1, checkWithin: math.MaxInt64}, err, round); next < round/2 {
			t.Errorf("a repair that keeps failing is tried again in %v", next)
		}
		if next := kept.checked(findings{missing: 1, checkWithin: time.Minute}, err, round); next > time.Minute {
			t.Errorf("its retention ends in a minute, and it is next checked in %v", next)
		}
		// That is one replica's word, and must not make a loop of the checks.
		if next := kept.checked(findings{missing: 1}, err, round); next < minRepairRetry {
			t.Errorf("it is checked again in %v", next)
		}
	}
}
