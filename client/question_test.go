package client

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestAMotionIsWordedByItsSides(t *testing.T) {
	worded := Question{Kind: Motion, Against: "Keep the hall", For: "Sell the hall"}
	if got := worded.message().Options; !slices.Equal(got, []string{"Sell the hall", "Keep the hall", "Abstain"}) {
		t.Errorf("its options are %q", got)
	}
	for _, q := range []Question{{Kind: Motion, Options: []string{"Keep the hall", "Sell the hall", "Abstain"}}, {For: "Sell", Options: []string{"A", "B"}}} {
		if err := new(Network).check(Poll{Questions: []Question{q}}, new(api.JobSpec)); api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
			t.Errorf("%+v gives %v", q, err)
		}
	}
}
