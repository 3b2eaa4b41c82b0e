package sim

import (
	"slices"
	"testing"
)

// TestTheCostOfTheClose prints what the seal costs the tally, and how many voters are lost, in a healthy surge.
func TestTheCostOfTheClose(t *testing.T) {
	for _, roundTrip := range []float64{0, 80} {
		var seals, tallies []float64
		var voters, lost, owed int
		for seed := range uint64(50) {
			size := sizes[int(seed)%len(sizes)]
			s := Quiet(seed, size[0], size[1], roundTrip, 600)
			s.Workload.Polls[0].Closes = []float64{30, 30}
			if seed%2 == 0 {
				surge(s)
			}
			p := Run(s, nil).Polls[0]
			seals, tallies = append(seals, sealWait(p)), append(tallies, tallyWait(p))
			voters, lost, owed = voters+p.Voters, lost+p.Lost, owed+p.LostOwed
		}
		slices.Sort(seals)
		slices.Sort(tallies)
		t.Logf("%v ms: seal %.3f median %.3f worst; tally %.3f median %.3f worst; lost %d of %d, %d owed",
			roundTrip, seals[25], seals[49], tallies[25], tallies[49], lost, voters, owed)
	}
}
