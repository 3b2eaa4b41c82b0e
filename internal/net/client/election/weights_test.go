package election

import (
	"reflect"
	"testing"
)

func TestWeightIsGivenOutOrTakenFromVotersButNotBoth(t *testing.T) {
	buyer := Holding{Rose: true, Before: 100, After: 699}
	for name, c := range map[string]struct {
		holdings []Holding
		want     Verdict
	}{
		"a voter leaves, and nobody gains":  {[]Holding{{Before: 600, Cast: 600}}, Verdict{}},
		"a voter left earlier":              {[]Holding{{Cast: 600}, buyer}, Verdict{Twice: []int{0}}},
		"the buyer gained earlier":          {[]Holding{{Rose: true, Before: 699, After: 699}, {Before: 600, After: 1, Cast: 600}}, Verdict{Twice: []int{1}}},
		"the seller is not seen to vote":    {[]Holding{{Before: 600, After: 1}, buyer}, Verdict{Guarded: []int{0}}},
		"the seller voted with the rest":    {[]Holding{{Before: 1, After: 1, Cast: 1}, buyer}, Verdict{}},
		"a gain that never voted goes back": {[]Holding{{Rose: true, Before: 699, After: 100, Cast: 100}}, Verdict{}},
	} {
		if got := Weigh(c.holdings); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
