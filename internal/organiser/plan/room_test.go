package plan_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestACapBelowTheRollsWeightIsRefused(t *testing.T) {
	voters := roll.Roll{{Name: "Ann", Weight: 5000}, {Name: "Bob", Weight: 895}, {Name: "Cy", Weight: 5}}
	for most, isRefused := range map[uint64]bool{0: false, 1: true, 589: true, 590: false, 591: false} {
		poll := plan.Poll{Questions: []plan.Question{{Text: "Sell", Kind: "motion"}}, Closes: "1h", MaxWeight: most}
		_, err := poll.Spec(voters, roll.Form{Decimals: 1}, nil)
		if (err != nil) != isRefused || strings.Contains(fmt.Sprint(err), "turned away") != isRefused {
			t.Errorf("a cap of %d gives %v", most, err)
		}
		if _, err := poll.Preview(); err != nil {
			t.Errorf("a cap of %d has no preview: %v", most, err)
		}
	}
}
