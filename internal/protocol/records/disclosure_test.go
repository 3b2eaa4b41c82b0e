package records_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A poll that is carried across the upgrade must withhold the same groups as before.
func TestAPlanOfOneBreakdownWithholdsTheSameGroups(t *testing.T) {
	const sizes = 7
	for table := range uint32(sizes * sizes * sizes * sizes) {
		turnout, counts, voters := &api.Turnout{}, map[uint32]uint32{}, uint32(0)
		for group, rest := uint32(0), table; group < 4; group, rest = group+1, rest/sizes {
			counts[group] = rest % sizes
			turnout.Groups = append(turnout.Groups, counts[group])
			voters += counts[group]
		}
		for f := uint32(2); f <= sizes; f++ {
			want := records.Withheld(&api.JobSpec{Groups: make([]string, 4), GroupMinimum: f}, turnout)
			for c := uint32(1); c <= f; c++ {
				policy := disclosure.Policy{Roll: disclosure.Breakdowns{4}, Uses: []uint32{0}, GroupMinimum: f, CellMinimum: c}
				plan, err := disclosure.NewPlan(policy, voters, maps.All(counts))
				if err != nil {
					t.Fatal(err)
				}
				if got := plan.Withheld(); !slices.EqualFunc(got, want, func(g disclosure.Group, index uint32) bool { return g.Index == index }) {
					t.Fatalf("%v with minimums %d and %d: withheld %v, want %v", turnout.Groups, f, c, got, want)
				}
			}
		}
	}
}
