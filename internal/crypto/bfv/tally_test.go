package bfv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEveryCommitteeSizeTallies(t *testing.T) {
	for n := MinMembers; n <= MaxMembers; n++ {
		if testing.Short() && n > 5 {
			break
		}
		// Small committees try the least and the greatest threshold, and large ones take turns.
		for i, threshold := range []int{n/2 + 1, n} {
			if n <= 5 || n == MaxMembers || n%2 == i {
				t.Run(fmt.Sprintf("%d of %d", threshold, n), func(t *testing.T) { testOnePoll(t, testSpec(Toy, n, threshold)) })
			}
		}
	}
}

func TestMostCounters(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		spec := testSpec(profile, 3, 2)
		spec.Questions = []Question{{Options: profile.MaxCounters(), Max: profile.MaxCounters()}}
		testOnePoll(t, spec)
	})
}

// testOnePoll takes one weighted vote through every proof, and has the last t members decrypt it.
func testOnePoll(t *testing.T, spec Spec) {
	c := newCommittee(spec)
	p := c.params
	vote := randomVote(p)
	ciphertext, proved, err := c.EncryptVote(c.key, testCredential, vote, randomSeed())
	if err != nil {
		t.Fatal(err)
	}
	total := must(NewCiphertext(p.Profile, p.Counters))
	total.AddWeighted(must(c.VerifyVote(c.key, testCredential, ciphertext, proved)), 7)

	counts := must(p.Tally(total.C0(), c.verifiedShares(t, total, span(p.Members-p.Threshold+1, p.Members))))
	for i, picked := range vote {
		if counts[i] != 7*picked {
			t.Fatalf("counted %v from 7 times %v", counts, vote)
		}
	}
}

func randomVote(p *Params) (vote Vote) {
	for _, q := range p.Questions {
		counters := make(Vote, q.Options)
		for _, option := range rand.Perm(q.Options)[:q.Min+rand.IntN(q.Max-q.Min+1)] {
			counters[option] = 1
		}
		vote = append(vote, counters...)
	}
	return vote
}

// Members 7 to 10 deal nothing. The ballots carry no proofs here, which the
// tally does not depend on; the shares do.
func TestAnyThresholdTalliesAFullPoll(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		ballots := 50000
		if testing.Short() {
			ballots = 1000
		}
		c := newCommittee(testSpec(profile, 10, 6))
		p := c.params
		total, want := must(NewCiphertext(profile, p.Counters)), make([]uint64, p.Counters)
		for range ballots {
			vote := randomVote(p)
			total.Add(c.vote(vote))
			for i, picked := range vote {
				want[i] += picked
			}
		}
		tried := 0
		for _, shares := range subsets(c.verifiedShares(t, total, span(1, 10)), 6) {
			rand.Shuffle(len(shares), func(a, b int) { shares[a], shares[b] = shares[b], shares[a] })
			if got := must(p.Tally(total.C0(), shares)); !slices.Equal(got, want) {
				t.Fatalf("shares %v tally %v, want %v", shares, got, want)
			}
			tried++
		}
		if tried != 210 {
			t.Errorf("tried %d sets of six, want all 210", tried)
		}
	})
}

func subsets[T any](set []T, size int) [][]T {
	if size == 0 {
		return [][]T{nil}
	}
	var all [][]T
	for i, first := range set {
		for _, rest := range subsets(set[i+1:], size-1) {
			all = append(all, append([]T{first}, rest...))
		}
	}
	return all
}

func TestTallyRefusals(t *testing.T) {
	c := newCommittee(testSpec(Toy, 5, 3))
	total := c.vote(testVote)
	s := c.verifiedShares(t, total, span(1, 4))
	for name, test := range map[string]struct {
		c0     []byte
		shares []MemberValue
		want   error
	}{
		"too few":        {total.C0(), s[:2], ErrThreshold},
		"too many":       {total.C0(), s, ErrThreshold},
		"a member twice": {total.C0(), []MemberValue{s[0], s[1], s[0]}, ErrThreshold},
		"member 0":       {total.C0(), []MemberValue{s[0], s[1], {0, s[2].Value}}, ErrNotMember},
		"member n + 1":   {total.C0(), []MemberValue{s[0], s[1], {6, s[2].Value}}, ErrNotMember},
		"a short value":  {total.C0(), []MemberValue{s[0], s[1], {3, s[2].Value[1:]}}, ErrMalformed},
		"c1 as well":     {total.Bytes(), s[:3], ErrMalformed},
	} {
		_, err := c.params.Tally(test.c0, test.shares)
		wantError(t, name, err, test.want)
	}
}
