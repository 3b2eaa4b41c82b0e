package records_test

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func withheld(minimum uint32, ballots ...uint32) []uint32 {
	return records.Withheld(&api.JobSpec{Groups: make([]string, len(ballots)), GroupMinimum: minimum}, &api.Turnout{Groups: ballots})
}

func TestWithheld(t *testing.T) {
	for name, test := range map[string]struct{ ballots, want []uint32 }{
		"all large":                {[]uint32{20, 30}, nil},
		"one small takes another":  {[]uint32{90, 19, 25, 24}, []uint32{1, 3}},
		"small ones cover each":    {[]uint32{10, 50, 10, 20}, []uint32{0, 2}},
		"ties go by index":         {[]uint32{30, 1, 30}, []uint32{0, 1}},
		"an empty one takes none":  {[]uint32{20, 0, 30}, []uint32{1}},
		"empty ones cover nothing": {[]uint32{20, 0, 30, 3}, []uint32{0, 1, 3}},
		"all small":                {[]uint32{1, 2}, []uint32{0, 1}},
		"no groups":                {nil, nil},
	} {
		if got := withheld(20, test.ballots...); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

// What is released is everyone's sum and some groups'. A combination of those
// covers some released groups, and all of the withheld ones or none of them.
func TestNoCombinationOfReleasedSumsCoversTooFewVoters(t *testing.T) {
	const minimum, groups, sizes = 4, 5, 7
	for setting := range uint32(sizes * sizes * sizes * sizes * sizes) {
		var ballots []uint32
		var everyone, hidden uint32
		for rest := setting; len(ballots) < groups; rest /= sizes {
			ballots, everyone = append(ballots, rest%sizes), everyone+rest%sizes
		}
		list := withheld(minimum, ballots...)
		for group, size := range ballots {
			if slices.Contains(list, uint32(group)) {
				hidden += size
			} else if size < minimum {
				t.Fatalf("%v: group %d is released", ballots, group)
			}
		}
		if hidden > 0 && hidden < min(minimum, everyone) {
			t.Fatalf("%v: withholding %v gives away the sum of %d ballots", ballots, list, hidden)
		}
	}
}
