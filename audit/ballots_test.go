package audit

import (
	"strings"
	"testing"
)

func TestOneBallotIsNotPlural(t *testing.T) {
	for _, totalled := range []bool{true, false} {
		one, two := soundBallots(1, totalled), soundBallots(2, totalled)
		if strings.Contains(one, "ballots") || !strings.Contains(two, "ballots") {
			t.Errorf("the audit says %q, and %q", one, two)
		}
	}
}
