package disclosure

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// The ledger's work at the seal, with every cell occupied and some ten million ballots.
// Every trial pool is safe, so no check ends early.
func BenchmarkPlan(b *testing.B) {
	for _, roll := range []Breakdowns{{16}, {3, 4, 2, 4, 3}, {16, 16, 16, 16}, slices.Repeat(Breakdowns{4}, 8), {2, 2, 2, 3, 3, 4, 5, 43}, {43, 5, 4, 3, 3, 2, 2, 2}} {
		p, counts := usingAll(roll, 20, 5), byCell(slices.Repeat([]uint32{10_000_000 / roll.Cells()}, int(roll.Cells()))...)
		voters := total(counts)
		b.Run(fmt.Sprint(roll), func(b *testing.B) {
			for b.Loop() {
				must(NewPlan(p, voters, maps.All(counts)))
			}
		})
	}
}

func BenchmarkRankedPlan(b *testing.B) {
	for _, voters := range []uint32{25_000, 10_000_000} {
		b.Run(fmt.Sprint(voters), func(b *testing.B) {
			for b.Loop() {
				must(NewPlan(Policy{Ranked: true}, voters, nil)).Digest()
			}
		})
	}
}

// A box's or an auditor's work: the sums of every ballot.
func BenchmarkAssign(b *testing.B) {
	for name, plan := range map[string]*Plan{
		"groups":          planOf(usingAll(slices.Repeat(Breakdowns{4}, 8), 20, 5), byCell(slices.Repeat([]uint32{153}, MaxCells)...)),
		"ranked/25000":    must(NewPlan(Policy{Ranked: true}, 25_000, nil)),
		"ranked/10000000": must(NewPlan(Policy{Ranked: true}, 10_000_000, nil)),
	} {
		b.Run(name, func(b *testing.B) {
			serials, cells := upTo(plan.sums[0].Ballots), plan.roll.Cells()
			var sums []int
			for b.Loop() {
				assignment := must(plan.Assign([32]byte{}, serials))
				for _, serial := range serials {
					sums = must(assignment.AppendSums(sums[:0], serial, serial%cells))
				}
			}
		})
	}
}
