package bfv

import (
	"fmt"
	"slices"
	"testing"
)

// Everyone pushes the first counter's noise the same way, as far as the proofs
// allow, at the largest weight that is admitted.
func TestWorstCaseNoise(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		for _, size := range [][2]int{{3, 2}, {10, 6}} {
			for _, sign := range []int8{1, -1} {
				t.Run(fmt.Sprintf("%d of %d, sign %d", size[1], size[0], sign), func(t *testing.T) {
					spec := testSpec(profile, size[0], size[1])
					spec.MaxWeight = largestWeight(spec)
					testWorstCase(t, spec, sign)
				})
			}
		}
	})
}

func testWorstCase(t *testing.T, spec Spec, sign int8) {
	c := drawCommittee(spec)
	p := c.params
	var dealings [][]byte
	for dealer := 1; dealer <= p.Threshold; dealer++ {
		dealing, _ := c.cheatAtDealing(dealer, dealingCheat{witness: func(w dealingWitness[int8]) {
			fill(w.s, 1)
			fill(w.e, 1)
			fill(w.smudging, sign)
		}})
		dealings = append(dealings, dealing)
	}
	c.accept(dealings)

	// The first counter is at each end of its range in turn.
	for _, vote := range []Vote{{0, 1, 0, 1, 0, 0, 0, 0, 0, 0}, {1, 0, 0, 1, 0, 0, 0, 0, 0, 0}} {
		witness := make([]int8, p.voteWitnessLen())
		p.writeVoteBits(witness, vote)
		w := cutVoteWitness(p, witness)
		fill(w.u, -sign)
		w.u[0] = sign
		copy(w.e1, w.u)
		fill(w.e0, sign)
		ballot := c.encrypt(c.key, vote, witness)
		if err := c.proveVote(ballot, witness); err != nil {
			t.Fatalf("the worst ballot is legal, but was refused: %v", err)
		}

		for _, weight := range []uint64{p.MaxWeight, p.MaxWeight + 1} {
			total := must(NewCiphertext(p.Profile, p.Counters))
			total.AddWeighted(ballot, uint32(weight))
			counts := must(p.Tally(total.C0(), c.verifiedShares(t, total, span(1, p.Threshold))))
			want := ref(vote).scaled(weight)
			if weight == p.MaxWeight && !slices.Equal(counts, want) {
				t.Errorf("at the cap of %d, counted %v, want %v", weight, counts, want)
			}
			if weight > p.MaxWeight && counts[0] == want[0] {
				t.Error("one unit beyond the cap the count is still right, so this is not the worst case")
			}
		}
	}
}

// Dealers who know a member's secret make the noise in its slice as large as they can.
func TestWorstCaseSliceNoiseOpens(t *testing.T) {
	c := drawCommittee(testSpec(Toy, 3, 3))
	p, n := c.params, Toy.Degree()
	secret := make([]int8, 6*n)
	c.secrets[0].derive(secret)
	// against returns the trits that make coefficient 0 of their product with v the largest.
	against := func(dst, v []int8) (product int) {
		for i, x := range v {
			dst[(n-i)%n] = -x
			product += int(x * x)
		}
		dst[0] = v[0]
		return product
	}
	var dealings [][]byte
	want := 0
	for dealer := 1; dealer <= p.Threshold; dealer++ {
		dealing, _ := c.cheatAtDealing(dealer, dealingCheat{witness: func(w dealingWitness[int8]) {
			want += against(w.slices[0].e1, secret[:n]) + against(w.slices[0].r, secret[3*n:4*n]) + 1
			fill(w.slices[0].e2, 1)
		}})
		dealings = append(dealings, dealing)
	}
	c.accept(dealings)

	witness := make([]int8, p.shareWitnessLen())
	must(p.openSlice(c.secrets[0], c.slices[0], witness))
	if got := p.sliceNoiseDigits().join(testRing(t, Toy), cutShareWitness(p, witness).v2)[0]; got != uint64(want) {
		t.Errorf("v2 is %d, want %d", got, want)
	}
	total := c.vote(testVote)
	if counts := must(p.Tally(total.C0(), c.verifiedShares(t, total, span(1, 3)))); !slices.Equal(counts, testVote) {
		t.Errorf("counted %v, want %v", counts, testVote)
	}
}
