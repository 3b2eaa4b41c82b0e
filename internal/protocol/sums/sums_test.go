package sums

import (
	"math/rand/v2"
	"testing"
)

func TestATreeAgreesWithAList(t *testing.T) {
	var tree Tree
	var list [200]uint64
	dice := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		if at := dice.IntN(len(list)); dice.IntN(2) == 0 {
			tree.Subtract(int64(at), list[at])
			list[at] = 0
		} else {
			amount := dice.Uint64N(3)
			tree.Add(int64(at), amount)
			list[at] += amount
		}
		from, below := dice.IntN(len(list)+1), uint64(0)
		for _, amount := range list[:from] {
			below += amount
		}
		next := from
		for next < len(list) && list[next] == 0 {
			next++
		}
		first, found := tree.FirstFrom(int64(from))
		if tree.Below(int64(from)) != below || found != (next < len(list)) || (found && first != int64(next)) {
			t.Fatalf("at %d the tree gives %d, %d and %t; the list gives %d and %d", from, tree.Below(int64(from)), first, found, below, next)
		}
	}
}
