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

func TestTheOddsSayWhatRankingsAndBreakdownsReveal(t *testing.T) {
	sites := []*api.Breakdown{{Name: "site", Groups: []string{"north", "south"}}}
	const rankings, groups, cells = "ranking is published", "its voter's groups", "as few as 4"
	for spec, want := range map[*api.JobSpec]string{
		{}: "",
		{Questions: []*api.Question{{Kind: api.Question_KIND_STV}}}: rankings,
		{Breakdowns: sites}: groups,
		{Breakdowns: sites, UsedBreakdowns: []uint32{0}, GroupMinimum: 20, CellMinimum: 4}: groups + cells,
	} {
		spec.Committee, spec.Threshold = 3, 2
		for _, words := range []string{rankings, groups, cells} {
			if strings.Contains(Odds(spec), words) != strings.Contains(want, words) {
				t.Errorf("%v has: %s", spec, Odds(spec))
			}
		}
	}
}
