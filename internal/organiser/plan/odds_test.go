package plan

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

// Six or more of 11 go with a chance of 0.000296 if each has 0.1, and of 0.01165 if each has 0.2.
func TestOddsIncludeLosingTheThreshold(t *testing.T) {
	odds := Odds(&api.JobSpec{Committee: 11, Threshold: 6})
	for _, want := range []string{"If fewer than 6 are left", "1 chance in 3,300 if a tenth", "1 chance in 86 if a fifth"} {
		if !strings.Contains(odds, want) {
			t.Errorf("want %q in: %s", want, odds)
		}
	}
}
