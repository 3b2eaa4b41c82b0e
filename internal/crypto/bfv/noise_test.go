package bfv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// Everyone pushes the first slot's noise the same way, and the dealers push the
// second's the other way, as far as the proofs allow.
func TestWorstCaseNoise(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		for _, size := range [][2]int{{3, 2}, {10, 6}} {
			spec := testSpec(profile, size[0], size[1])
			for _, poll := range []struct{ ballots, weight uint64 }{
				{mostBallotsIn(spec, 1), 1}, {mostBallotsIn(spec, 2), 1}, {50000, 1 << 50 / 50000}, {1_000_000, 1 << 50 / 1_000_000},
			} {
				for _, sign := range []int8{1, -1} {
					spec.MaxBallots, spec.MaxWeight = uint32(poll.ballots), poll.ballots*poll.weight
					t.Run(fmt.Sprintf("%d of %d, %v, sign %d", size[1], size[0], poll, sign), func(t *testing.T) { testWorstCase(t, spec, sign) })
				}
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
			for i := range w.smudging {
				w.smudging[i] = sign * int8(1-2*(i%p.Slots%2))
			}
		}})
		dealings = append(dealings, dealing)
	}
	c.accept(dealings)
	r, first, ballots := testRing(t, p.Profile), p.counters[0], uint64(p.MaxBallots)
	voter, push := Voter{Weight: p.MaxWeight / ballots}, field.FromInt(int64(sign))

	// The first counter is at each end of its range in turn.
	for _, answers := range [][]question.Answer{{{1}, {0}, {}}, {{0}, {0}, {}}} {
		vote, noise := must(question.Encode(p.Questions, answers)), c.deriveVoteNoise(r, c.key, randomSeed())
		fill(noise.u, field.Neg(push))
		noise.u[0] = push
		copy(noise.e1, noise.u)
		fill(noise.e0, push)
		ballot := c.encrypt(c.key, p.valuesOf(voter, vote), noise)
		if err := c.proveVote(voter, ballot, p.voteTrits(r, noise, vote)); err != nil {
			t.Fatalf("the worst ballot is legal, but was refused: %v", err)
		}

		total, want := ballot.times(ballots), plainCounts(p, answers).scaled(p.MaxWeight)
		shares := c.verifiedShares(t, total, span(1, p.Threshold))
		if counts := must(p.Tally(total.C0(), nil, shares)); !slices.Equal(counts, want) {
			t.Errorf("counted %v, want %v", counts, want)
		}
		values := map[int]ref{}
		for _, share := range shares {
			values[share.Member] = refOfBytes(share.Value)
		}
		noisy := interpolate(values, 0).plus(total.c0())[0]
		used := int64(sign) * field.Centered(field.Sub(noisy, field.Mul(first.delta, want[0])))
		if left := int64(first.room) - used; left < 0 || left >= int64(smudgingTerms*p.Threshold) {
			t.Errorf("%d of the room for noise is left, so this is not the worst case", left)
		}
		if first.slots == 1 {
			total = ballot.times(ballots + 1)
			counts := must(p.Tally(total.C0(), nil, c.verifiedShares(t, total, span(1, p.Threshold))))
			if counts[0] == plainCounts(p, answers)[0]*(ballots+1) {
				t.Error("one ballot beyond the cap the count is still right, so the cap is not needed")
			}
		}
	}
}

func TestCountersDecodeAtTheEdgesOfTheirRoom(t *testing.T) {
	for range 100_000 {
		slots := 1 + rand.IntN(8)
		c := newCounter(1+rand.Uint64N(min(maxTotal, uint64(1)<<(1+rand.IntN(min(51, 12*slots))))), slots)
		total, room := []uint64{0, c.most, rand.Uint64N(c.most + 1)}[rand.IntN(3)], int64(c.room)
		var y vector
		for i := range uint64(slots) {
			noise := []int64{-room, room, rand.Int64N(2*room+1) - room}[rand.IntN(3)]
			y = append(y, field.Add(mulMod(mulMod(c.delta, field.Pow(c.base%q, i)), total), field.FromInt(noise)))
		}
		if got := c.decode(y); got != total {
			t.Fatalf("%+v: read %d from %v, want %d", c, got, y, total)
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
	if counts := must(p.Tally(total.C0(), nil, c.verifiedShares(t, total, span(1, 3)))); !slices.Equal(counts, testVote) {
		t.Errorf("counted %v, want %v", counts, testVote)
	}
}
