package bfv

import (
	"slices"
	"testing"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// interpolate returns the value at x of the polynomial of least degree through the given values.
func interpolate(values map[int]ref, x int) (result ref) {
	for j, value := range values {
		for l := range values {
			if l != j {
				value = value.scaled(field.Mul(field.FromInt(int64(x-l)), field.Inv(field.FromInt(int64(j-l)))))
			}
		}
		if result == nil {
			result = make(ref, len(value))
		}
		result = result.plus(value)
	}
	return result
}

func (c *committee) keyShares(members []int) map[int]ref {
	shares := map[int]ref{}
	for _, member := range members {
		shares[member] = c.keyShare(member).x
	}
	return shares
}

// isSecretKey reports whether b + a·s is a sum of t trit polynomials, as it is for the job's secret key alone.
func (c *committee) isSecretKey(s ref) bool {
	e := refOfBytes(c.key.Bytes()).plus(coefficientsOf(c.a()).times(s))
	return !slices.ContainsFunc(e, func(x uint64) bool { return min(x, q-x) > uint64(c.params.Threshold) })
}

func TestFewerThanThresholdLearnNeitherKeyNorBallot(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := newCommittee(testSpec(profile, 10, 6))
		p, n := c.params, profile.Degree()
		ballot, total := c.vote(testVote), c.vote(randomVote(p))
		total.Add(ballot)
		published := c.verifiedShares(t, total, []int{6})

		// attack reports whether the members, with any further values, find the key and open the ballot.
		attack := func(members []int, further ...MemberValue) (foundKey, openedBallot bool) {
			for _, member := range members {
				further = append(further, MemberValue{member, c.keyShare(member).decrypt(&rings, ballot, nil)})
			}
			counts := must(p.interpolate(ballot.C0(), further))
			return c.isSecretKey(interpolate(c.keyShares(members), 0)[:n]), slices.Equal(counts, testVote)
		}
		if key, opened := attack(span(3, 8)); !key || !opened {
			t.Fatalf("t members must succeed for this test to mean anything: key %t, ballot %t", key, opened)
		}
		for _, coalition := range [][]int{span(1, 5), {2, 4, 7, 9, 10}} {
			if key, opened := attack(coalition); key || opened {
				t.Errorf("members %v: key %t, ballot %t", coalition, key, opened)
			}
			if _, opened := attack(coalition, published...); opened {
				t.Errorf("members %v opened a ballot with the help of a published share", coalition)
			}
		}
	})
}

func TestFewerThanThresholdSharesFitAnyKey(t *testing.T) {
	c := newCommittee(testSpec(Toy, 10, 6))
	all := c.keyShares(span(1, 10))
	secret := interpolate(all, 0)
	for _, coalition := range subsets(span(1, 10), 5) {
		// No combination of the coalition's shares is the secret, or is zero.
		rows := []ref{secret[:32]}
		for _, member := range coalition {
			rows = append(rows, all[member][:32])
		}
		if got := rank(rows); got != 6 {
			t.Fatalf("members %v: with the secret their shares have rank %d, want 6", coalition, got)
		}
	}

	// So any other key has a sharing that dealers could have proved, in which the coalition holds the same shares.
	otherKey := interpolate(newCommittee(c.params.Spec).keyShares(span(1, 6)), 0)
	known := map[int]ref{0: otherKey, 2: all[2], 3: all[3], 5: all[5], 8: all[8], 10: all[10]}
	var sharing []ref
	for j := range 11 {
		if known[j] != nil {
			sharing = append(sharing, known[j])
		} else {
			sharing = append(sharing, interpolate(known, j))
		}
	}
	for _, eq := range degreeEquations(sharing, 6) {
		if slices.Max(eq.residual) != 0 {
			t.Fatal("the other key's sharing is not of degree t - 1")
		}
	}
}

func rank(rows []ref) (rank int) {
	for i, row := range rows {
		pivot := slices.IndexFunc(row, func(x uint64) bool { return x != 0 })
		if pivot < 0 {
			continue
		}
		rank++
		for l := i + 1; l < len(rows); l++ {
			rows[l] = rows[l].scaled(row[pivot]).minus(row.scaled(rows[l][pivot]))
		}
	}
	return rank
}

// The scheme is plain BFV once the key is put together, which nobody does outside this test.
func TestStockLattigoDecryptsTheTotal(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := newCommittee(testSpec(profile, 10, 6))
		p := c.params
		total, want := must(NewCiphertext(profile, p.Slots)), make(ref, p.CountsLen())
		for weight := uint32(1); weight <= 300; weight++ {
			vote := randomVote(p)
			total.Add(c.vote(ref(vote).scaled(uint64(weight))))
			want = want.plus(ref(vote).scaled(uint64(weight)))
		}

		logN := map[Profile]int{Standard: 11, Toy: 8}[profile]
		params := must(rlwe.NewParametersFromLiteral(rlwe.ParametersLiteral{LogN: logN, Q: []uint64{q}, NTTFlag: false}))
		key := rlwe.NewSecretKey(params)
		copy(key.Value.Q.Coeffs[0], interpolate(c.keyShares(span(5, 10)), 0))
		params.RingQ().NTT(key.Value.Q, key.Value.Q)
		params.RingQ().MForm(key.Value.Q, key.Value.Q)
		ciphertext := rlwe.NewCiphertext(params, 1)
		copy(ciphertext.Value[0].Coeffs[0], total.c0())
		copy(ciphertext.Value[1].Coeffs[0], total.c1())
		noisy := rlwe.NewDecryptor(params, key).DecryptNew(ciphertext).Value.Coeffs[0]

		ours := must(p.Tally(total.C0(), nil, c.verifiedShares(t, total, span(1, 6))))
		if theirs := p.round(noisy[:p.Slots]); !slices.Equal(theirs, want) || !slices.Equal(ours, want) {
			t.Errorf("Lattigo counted %v and the committee %v, want %v", theirs, ours, want)
		}
	})
}

// interpolate is [Params.Tally] for any number of values. From fewer than t it returns noise.
func (p *Params) interpolate(c0 []byte, shares []MemberValue) ([]uint64, error) {
	sum, err := p.addShares(p.Slots, c0, shares)
	return p.round(sum), err
}
