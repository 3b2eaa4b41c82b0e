package bfv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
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
		spec.Questions = []question.Question{{Options: profile.MaxSlots(), Max: profile.MaxSlots()}}
		testOnePoll(t, spec)
	})
}

// testOnePoll takes one weighted vote through every proof, and has the last t members decrypt it.
func testOnePoll(t *testing.T, spec Spec) {
	c := newCommittee(spec)
	p, answers := c.params, randomAnswers(c.params)
	total := c.verifiedVote(t, Voter{Weight: 7}, answers)
	counts := must(p.Tally(total.C0(), nil, c.verifiedShares(t, total, span(p.Members-p.Threshold+1, p.Members))))
	if want := plainCounts(p, answers).scaled(7); !slices.Equal(counts, want) {
		t.Fatalf("counted %v, want %v", counts, want)
	}
}

func (c *committee) verifiedVote(t *testing.T, v Voter, answers []question.Answer) *Ciphertext {
	t.Helper()
	ciphertext, proved, err := c.EncryptVote(c.key, v, answers, randomSeed())
	if err != nil {
		t.Fatal(err)
	}
	return must(c.VerifyVote(c.key, v, ciphertext, proved))
}

func randomAnswers(p *Params) (answers []question.Answer) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for _, q := range p.Questions {
		answers = append(answers, questiontest.Random(random, q))
	}
	return answers
}

// plainCounts returns one block of counts.
func plainCounts(p *Params, answers []question.Answer) (counts ref) {
	for i, q := range p.Questions {
		counts = append(counts, questiontest.Counters(q, answers[i])...)
	}
	return counts
}

func randomVote(p *Params) []uint64 { return must(p.Counts(testVoter, randomAnswers(p))) }

// Each poll has real dealings, ballots with their proofs, and shares. Its weights add up to M exactly.
func TestEveryKindTalliesByGroup(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		for _, q := range questiontest.EveryKind {
			const ballots, heavy = 9, 1 << 36
			c := newCommittee(Spec{Profile: profile, Members: 3, Threshold: 2, MaxBallots: ballots, MaxWeight: heavy + ballots - 1, Groups: 3, Questions: []question.Question{q}})
			p, withheld := c.params, []uint32{1}
			total, blocks := must(NewCiphertext(profile, p.Slots)), slices.Repeat([]ref{make(ref, len(p.counters))}, 4)
			for i := range uint32(ballots) {
				v, answers := Voter{Weight: 1, Group: i % 3}, randomAnswers(p)
				if i == 5 {
					v.Weight = heavy
				}
				total.Add(c.verifiedVote(t, v, answers))
				counts := plainCounts(p, answers).scaled(v.Weight)
				blocks[0] = blocks[0].plus(counts)
				if v.Group != withheld[0] {
					blocks[1+v.Group] = blocks[1+v.Group].plus(counts)
				}
			}
			got := must(p.Tally(total.C0(), withheld, c.verifiedShares(t, total, span(2, 3), withheld...)))
			if want := slices.Concat(blocks...); !slices.Equal(got, want) || p.Slots == len(got) {
				t.Errorf("%+v in %d slots: counted %v, want %v", q, p.Slots, got, want)
			}
		}
	})
}

func TestTheLargestQuestionsTally(t *testing.T) {
	for _, q := range []question.Question{
		{Kind: question.Ranking, Options: 23},
		{Kind: question.Ranking, Options: 16, Ties: true},
		{Kind: question.Borda, Options: 40},
		{Kind: question.Number, Options: 1, Max: 212_000, Variance: true},
		{Kind: question.Budget, Options: 16, Max: question.MaxValue},
		{Kind: question.Quadratic, Options: 16, Max: question.MaxCredits},
	} {
		testOnePoll(t, Spec{Profile: Standard, Members: 3, Threshold: 2, MaxBallots: 50000, MaxWeight: 50000, Questions: []question.Question{q}})
	}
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
		total, want := must(NewCiphertext(profile, p.Slots)), make([]uint64, p.CountsLen())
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
			if got := must(p.Tally(total.C0(), nil, shares)); !slices.Equal(got, want) {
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
		_, err := c.params.Tally(test.c0, nil, test.shares)
		wantError(t, name, err, test.want)
	}
}
