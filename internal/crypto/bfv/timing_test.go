package bfv

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv/bfvtest"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/shortproof"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// These tests run only with -timing. Repeat them for each set of kernels, with
// GODEBUG=cpu.avx512f=off and then cpu.avx2=off as well, and after changing the compiler.
//
// A proof's grinding takes a random time that hides a few microseconds. So the
// steps that touch a secret are timed alone too.

// zeroOrRandom returns zeros for class 0, which is as far from random trits as a secret can be.
func zeroOrRandom(class, n int) []int8 {
	trits := make([]int8, n)
	transcript.Secret().Trits(trits)
	for i := range trits {
		trits[i] *= int8(class)
	}
	return trits
}

func elementsOf(trits []int8) vector {
	v := make(vector, len(trits))
	field.FromTrits(v, trits)
	return v
}

var timingSink field.Element

func TestTimingOfBallots(t *testing.T) {
	c := benchCommittee()
	p := c.params
	firstOrLast := func(plant func(option int)) bfvtest.Trial {
		return func(class int) func() {
			answers, seed := []question.Answer{{15 * class}}, randomSeed()
			return func() { plant(answers[0][0]); c.EncryptVote(c.key, testVoter, answers, seed) }
		}
	}
	bfvtest.NoLeak(t, "whole, first or last option", firstOrLast(func(int) {}))
	bfvtest.PlantedLeak(t, "whole, with 20 inversions for each option before the pick", firstOrLast(func(option int) {
		for range 20 * option {
			timingSink = field.Inv(timingSink + 2)
		}
	}))

	bfvtest.NoLeak(t, "encryption, zero or random noise", func(class int) func() {
		all, counts := elementsOf(zeroOrRandom(class, 2*2048+8*p.Slots)), make(vector, p.CountsLen())
		counts[15*class] = 1
		return func() { c.encrypt(c.key, counts, voteNoise{all[:2048], all[2048:4096], all[4096:]}) }
	})

	total := c.vote(randomVote(p))
	statement := c.voteStatement(c.key, testVoter, total, total.Digest())
	bfvtest.NoLeak(t, "proof, zero or random trits", func(class int) func() {
		z, random := elementsOf(zeroOrRandom(class, statement.Checked)), transcript.Secret()
		return func() { shortproof.Prove(shortproof.Standard, statement, z[:statement.Committed], z, random) }
	})
}

// How many options were picked does show, by nanoseconds: that answer is a list.
func TestTimingOfAnswers(t *testing.T) {
	const none = question.NoAnswer
	for name, test := range map[string]struct {
		q       question.Question
		answers [2]question.Answer
	}{
		"pick":      {question.Question{Options: 16, Max: 2}, [2]question.Answer{{0, 1}, {15, 7}}},
		"scale":     {question.Question{Kind: question.Scale, Options: 2, Max: 9, Optional: true}, [2]question.Answer{{none, 0}, {9, 5}}},
		"number":    {question.Question{Kind: question.Number, Options: 2, Max: 999, Optional: true, Variance: true}, [2]question.Answer{{none, 0}, {999, 341}}},
		"budget":    {question.Question{Kind: question.Budget, Options: 3, Max: 100}, [2]question.Answer{{0, 0, 0}, {21, 70, 9}}},
		"quadratic": {question.Question{Kind: question.Quadratic, Options: 2, Max: 50}, [2]question.Answer{{0, 0}, {-5, 5}}},
		"ranking":   {question.Question{Kind: question.Ranking, Options: 4, Ties: true}, [2]question.Answer{{none, none, none, none}, {3, 1, 4, 2}}},
		"limits":    {question.Question{Options: 4, Max: 2, Optional: true, Costs: []int64{0, 0, 9, 6}, MaxCost: 15}, [2]question.Answer{{0, 1}, {3, 2}}},
		"wide":      {question.Question{Options: 2048, Max: 4, Optional: true}, [2]question.Answer{{}, {9, 700, 3, 2047}}},
		"stv":       {question.Question{Kind: question.STV, Options: 4, Max: 4}, [2]question.Answer{{none, none, none, none}, {3, 1, 4, 2}}},
	} {
		questions := []question.Question{test.q}
		bfvtest.NoLeak(t, name, func(class int) func() {
			answers := []question.Answer{slices.Clone(test.answers[class])}
			return func() { must(question.Encode(questions, answers)) }
		})
	}
}

func TestTimingOfMembers(t *testing.T) {
	c := benchCommittee()
	p, total := c.params, c.vote(randomVote(c.params))
	transform := func(plant func(vector)) bfvtest.Trial {
		return func(class int) func() {
			v := elementsOf(zeroOrRandom(class, 2048))
			return func() { plant(v); field.NTT(v); field.InvNTT(v) }
		}
	}
	bfvtest.NoLeak(t, "NTT, zero or random", transform(func(vector) {}))
	bfvtest.PlantedLeak(t, "NTT, with a branch on 64 trits", transform(func(v vector) {
		for _, x := range v[:64] {
			if x != 0 {
				timingSink = field.Mul(timingSink, 3)
			}
		}
	}))

	recipients := must(c.recipients(testRing(t, p.Profile), 1, c.keys))
	bfvtest.NoLeak(t, "dealing, zero or random secrets", func(class int) func() {
		witness := zeroOrRandom(class, p.dealingWitnessLen())
		return func() {
			r := newRing(p.Profile)
			defer r.Release()
			c.dealingBody(r, recipients, witness, extendShares(r, p.firstShares(r, recipients, witness), p.Members))
		}
	})
	bfvtest.NoLeak(t, "commitment, zero or random witness", func(class int) func() {
		witness := zeroOrRandom(class, p.openingLen())
		return func() { must(proof.Commit(proof.Standard, witness)).Discard() }
	})
	bfvtest.NoLeak(t, "opening a slice, no noise or a dealing's", func(class int) func() {
		slice, witness := slices.Clone(c.slices[9]), make([]int8, p.shareWitnessLen())
		for i := range slice {
			slice[i] *= byte(class)
		}
		return func() { must(p.openSlice(c.secrets[9], slice, witness)) }
	})
	bfvtest.NoLeak(t, "decryption, zero or random key share", func(class int) func() {
		share := &keyShare{params: p, x: randomRef(p.width())}
		field.ScaleVec(share.x, share.x, uint64(class))
		return func() { share.decrypt(&rings, total, nil) }
	})
}
