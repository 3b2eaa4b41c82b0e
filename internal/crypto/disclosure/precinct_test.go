package disclosure

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPrecinctSizes(t *testing.T) {
	for voters := range uint32(11_000) {
		var all uint32
		for i, sum := range must(NewPlan(Policy{Ranked: true}, voters, nil)).Sums()[1:] {
			if sum.Kind != OfPrecinct || sum.Precinct != uint32(i) || sum.Ballots < min(voters, MinPrecinct) || sum.Ballots > MaxPrecinct {
				t.Fatalf("%d voters: precinct %d is %+v", voters, i, sum)
			}
			all += sum.Ballots
		}
		if all != voters {
			t.Fatalf("%d voters: the precincts have %d", voters, all)
		}
	}
}

func TestDealingMatchesTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for i, voters := range []int{0, 1, 99, 100, 199, 200, 201, 299, 300, 1599, 20_000} {
		rows, serials := [32]byte{31: byte(i)}, make([]uint32, voters)
		for j, serial := range random.Perm(3 * voters)[:voters] {
			serials[j] = uint32(serial) * 70_001
		}
		plan := must(NewPlan(Policy{Ranked: true}, uint32(voters), nil))
		assignment, want, left := must(plan.Assign(rows, serials)), referenceDeal(rows, serials), plan.Sums()
		for _, serial := range serials {
			sums := must(assignment.AppendSums(nil, serial, 0))
			if !slices.Equal(sums, []int{0, 1 + want[serial]}) {
				t.Fatalf("%d voters: %d goes into sums %v, want precinct %d", voters, serial, sums, want[serial])
			}
			for _, sum := range sums {
				left[sum].Ballots--
			}
		}
		if slices.ContainsFunc(left, func(sum Sum) bool { return sum.Ballots != 0 }) {
			t.Errorf("%d voters: the plan's sizes are off by %v", voters, left)
		}
	}
}

// A grinder can find two keys that begin alike.
func TestDealingSortsByTheWholeKey(t *testing.T) {
	for voter, precinct := range dealBy(200, func(voter uint32) [32]byte { return [32]byte{31: byte(199 - voter)} }) {
		if want := uint32(199-voter) % 2; precinct != want {
			t.Fatalf("voter %d is in precinct %d, want %d", voter, precinct, want)
		}
	}
}
