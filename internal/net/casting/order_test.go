package casting

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestStripes(t *testing.T) {
	var cases []struct {
		TimeMs, OpensMs, ClosesMs int64
		Poll                      uint64
		Stripe, Serial            uint32
		Gateways, First           int
	}
	text, _ := os.ReadFile("testdata/stripes.json")
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		stripe := Stripe(&api.Requested{TimeMs: c.TimeMs, Spec: &api.JobSpec{OpensMs: c.OpensMs, ClosesMs: c.ClosesMs}})
		if first := Order(c.Poll, c.Serial, stripe, c.Gateways)[0]; stripe != c.Stripe || first != c.First {
			t.Errorf("%+v gives the stripe %d and gateway %d", c, stripe, first)
		}
	}
}

func TestAPollBeginsAtAsManyGatewaysAsItsRateNeeds(t *testing.T) {
	for seconds, want := range map[int64]int{25: 13, 400: 4, 1650: 1} {
		stripe, first := Stripe(&api.Requested{Spec: &api.JobSpec{ClosesMs: 1000 * seconds}}), map[int]bool{}
		for serial := uint32(0); serial < 50_000; serial += 100 {
			first[Order(1, serial, stripe, 16)[0]] = true
		}
		if len(first) != want {
			t.Errorf("50,000 voters in %d s begin at %d gateways, not %d", seconds, len(first), want)
		}
	}
}

func TestTheGatewayThatHasAConnectionIsAmongTheFirstTwo(t *testing.T) {
	for _, c := range []struct {
		connected, voters int
		want              []int
	}{
		{3, 5000, []int{3, 2, 0, 1}}, {3, 50, []int{2, 3, 0, 1}},
		{2, 5000, []int{2, 0, 1, 3}}, {2, 50, []int{2, 0, 1, 3}}, {-1, 5000, []int{2, 0, 1, 3}},
	} {
		if got := Prefer([]int{2, 0, 1, 3}, c.connected, c.voters); !slices.Equal(got, c.want) {
			t.Errorf("connected to %d, of %d voters: got %v, want %v", c.connected, c.voters, got, c.want)
		}
	}
}
