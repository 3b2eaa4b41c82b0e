package bfv

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
	"github.com/quorumglass/quorumglass/internal/crypto/shortproof"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// withAnyKey returns a job that takes votes, and that nobody can decrypt.
func withAnyKey(spec Spec) panel {
	c := drawPanel(spec, false)
	c.key = must(ParseKey(spec.Profile, field.AppendPacked(nil, randomRef(spec.Profile.Degree()))))
	return c
}

// cubesAsWritten returns the base and the right side of each cube, in the specification's order.
func cubesAsWritten(powers ref) (bases, cubes ref) {
	p := slices.Concat(ref{1}, powers)
	for i := range len(powers) / 3 {
		bases, cubes = append(bases, p[i:i+2].dot(ref{1, 1})), append(cubes, p[3*i:3*i+4].dot(ref{1, 3, 3, 1}))
		if i > 0 {
			bases, cubes = append(bases, p[i:i+2].dot(ref{1, q - 1})), append(cubes, p[3*i:3*i+4].dot(ref{1, q - 3, 3, q - 1}))
		}
		bases, cubes = append(bases, p[i+1]), append(cubes, p[3*i+3])
	}
	return bases, cubes
}

// solveCubes returns the m powers that begin with first, and meet every cube but the broken one, which is off by 1.
func solveCubes(first uint64, m, broken int) ref {
	p, at := make(ref, m+1), -1
	p[0], p[1] = 1, first
	next := func(base uint64) uint64 {
		at++
		return field.Add(field.Pow(base, 3), uint64(flag(at == broken)))
	}
	for i := range m / 3 {
		plus := next(field.Add(p[i], p[i+1]))
		if i == 0 {
			p[3] = next(p[1])
			p[2] = mulMod(ref{plus, 1, p[1], p[3]}.dot(ref{1, q - 1, q - 3, q - 1}), field.Inv(3))
			continue
		}
		minus := next(field.Sub(p[i], p[i+1]))
		p[3*i+3] = next(p[i+1])
		p[3*i+1] = mulMod(ref{plus, minus, p[3*i+3]}.dot(ref{1, q - 1, q - 2}), field.Inv(6))
		p[3*i+2] = mulMod(ref{plus, minus, p[3*i]}.dot(ref{1, 1, q - 2}), field.Inv(6))
	}
	return p[1:]
}

// verdictOn encrypts some powers, proves with others, and returns what the verifier says.
func (c panel) verdictOn(vote question.Vote, encrypted, committed ref) error {
	p, r := c.params, newRing(c.params.Profile)
	defer r.Release()
	noise, values := c.deriveVoteNoise(r, c.key, randomSeed()), p.valuesOf(testVoter, vote)
	copy(values[p.ballotCounts():], encrypted)
	ciphertext := c.encrypt(c.key, values, noise)
	statement := c.voteStatement(c.key, testVoter, ciphertext, V3.HashCiphertext(ciphertext.Bytes()).digest)
	x, z := p.voteWitness(r, noise, vote, committed)
	_, err := c.VerifyVote(c.key, testVoter, ciphertext.Bytes(), must(shortproof.Prove(p.voteProofs(), statement, x, z, transcript.Secret())))
	return err
}

func TestEachCubeBrokenAloneIsRefused(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := withAnyKey(asking(map[Profile]uint32{Toy: 81, Standard: 1000}[profile], oneOf(3), stvOf14).heldBy(profile, 2, 2))
		p := c.params
		vote := must(question.Encode(p.Questions, []question.Answer{{1}, questiontest.Places(stvOf14, []int{13, 0, 4})}))
		for broken := -1; broken < p.Powers-1; broken++ {
			powers, want := solveCubes(14+15*1+15*15*5, p.Powers, broken), error(nil)
			bases, cubes := cubesAsWritten(powers)
			for i := range bases {
				if holds := field.Pow(bases[i], 3) == cubes[i]; holds == (i == broken) {
					t.Fatalf("the cheat at cube %d does not break it alone: see cube %d", broken, i)
				}
			}
			if broken >= 0 {
				want = ErrBadProof
			}
			wantError(t, fmt.Sprint("cube ", broken), c.verdictOn(vote, powers, powers), want)
		}
	})
}

func TestIllegalRankingsAreRefused(t *testing.T) {
	c := withAnyKey(asking(9, question.Question{Kind: question.STV, Options: 3, Max: 2}).heldBy(Toy, 2, 2))
	legal := question.Vote{0, 1, 0, 1, 0, 0}
	for name, test := range map[string]struct {
		bits                 question.Vote
		encrypted, committed uint64
		want                 error
	}{
		"legal":                   {legal, 6, 6, nil},
		"blank":                   {make(question.Vote, 6), 0, 0, nil},
		"the powers of v + 1":     {legal, 7, 7, ErrBadProof},
		"the powers of v - 1":     {legal, 5, 5, ErrBadProof},
		"other powers encrypted":  {legal, 7, 6, ErrBadProof},
		"a repeated candidate":    {question.Vote{1, 0, 0, 1, 0, 0}, 5, 5, ErrBadProof},
		"a gap":                   {question.Vote{0, 0, 0, 1, 0, 0}, 4, 4, ErrBadProof},
		"two candidates in first": {question.Vote{1, 1, 0, 0, 0, 0}, 3, 3, ErrBadProof},
	} {
		wantError(t, name, c.verdictOn(test.bits, solveCubes(test.encrypted, 9, -1), solveCubes(test.committed, 9, -1)), test.want)
	}
}

func TestVersion3VoteTransposesMatchTheSpecification(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		weighted := asking(100, questiontest.EveryNewKind[:6]...).brokenDown(2, 3)
		weighted.MaxWeight = 1 << 30
		for _, spec := range []Spec{asking(9, oneOf(profile.Degree())), weighted, asking(2, stvOf14), asking(uint32(profile.Degree()/8), questiontest.EveryNewKind...)} {
			c := withAnyKey(spec.heldBy(profile, 2, 2))
			p, ciphertext := c.params, c.encrypted(randomRef(c.params.Slots))
			c.checkVoteTranspose(t, Voter{Weight: 7, Group: p.Cells() - 1}, ciphertext)

			statement := c.voteStatement(c.key, testVoter, ciphertext, Digest{})
			x, r, transposed := randomRef(statement.Committed), randomRef(statement.Cubes), make(ref, statement.Committed)
			constant := statement.TransposeCubes(transposed, slices.Clone(r))
			if bases, cubes := cubesAsWritten(x[len(x)-p.Powers:]); (transposed.dot(x)+constant)%q != r.dot(cubes.minus(bases)) {
				t.Error("cubes: the transpose is wrong")
			}
		}
	})
}

// precinctOf returns the slots of a precinct of any values, without noise.
func precinctOf(values ref) (slots ref) {
	for i := range values {
		var sum uint64
		for _, v := range values {
			sum = field.Add(sum, field.Pow(v, uint64(i+1)))
		}
		slots = append(slots, ref{1, 1 << 17, 1 << 34}.scaled(sum)...)
	}
	return slots
}

func TestPrecinctsOpenOrFail(t *testing.T) {
	p := must(NewParams(asking(199, stvOf14)))
	for _, voters := range []int{1, 99, 199} {
		values, want := make(ref, voters), []question.Preferences{}
		for i := range values {
			values[i], want = uint64(1+i/16+15*14), append(want, question.Preferences{i / 16, 13})
		}
		if got := must(p.ReadRankings(precinctOf(values), uint32(voters))); len(got) != 1 || !slices.EqualFunc(got[0], want, slices.Equal) {
			t.Errorf("got %v, want %v", got, want)
		}
		_, err := p.ReadRankings(precinctOf(values), uint32(voters)+1)
		wantError(t, "another number of voters", err, ErrMalformed)
		_, err = p.ReadRankings(append(precinctOf(values)[:3*voters-3], precinctOf(ref{q - 1})...), uint32(voters))
		wantError(t, "a false sum", err, ErrFalseSum)
		values[0] = 1 + 15*1
		_, err = p.ReadRankings(precinctOf(values), uint32(voters))
		wantError(t, "a candidate ranked twice", err, ErrFalseSum)
	}
}

// Everyone pushes the first slot's noise one way, in the largest job of each shape. Every set of t members must still be right.
func TestVersion3TalliesTheWorstNoise(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		atEdge := func(slots int, spec Spec) Spec {
			spec = spec.heldBy(profile, 4, 3)
			spec.MaxWeight = mostBallotsIn(spec, slots)
			spec.MaxBallots = uint32(spec.MaxWeight)
			return spec
		}
		for name, spec := range map[string]Spec{
			"one slot":  atEdge(1, asking(1, oneOf(16))),
			"widest":    atEdge(1, asking(1, oneOf(profile.Degree()))),
			"cross-tab": atEdge(2, asking(1, oneOf(20)).brokenDown(2, 3)),
			"ranked":    asking(uint32(min(199, profile.Degree()/4)), stvOf14).heldBy(profile, 4, 3),
		} {
			for _, sign := range []int8{1, -1} {
				t.Run(fmt.Sprint(name, " ", sign), func(t *testing.T) { hostilePanel(t, spec, sign).checkWorstNoise(t, sign) })
			}
		}
	})
}

func hostilePanel(t *testing.T, spec Spec, sign int8) panel {
	c, r := drawPanel(spec, false), testRing(t, spec.Profile)
	var dealings [][]byte
	for dealer := 1; dealer <= spec.Threshold; dealer++ {
		scheme, witness := must(c.dealingScheme(r, dealer, c.keys)), c.params.drawDealingWitness(transcript.Secret())
		rest := witness
		secret := takeDealerSecret(c.params, &rest)
		fill(secret.s, 1)
		fill(secret.e, 1)
		for i := range secret.smudging {
			secret.smudging[i] = sign * int8(1-2*(i%c.params.Smudged%2))
		}
		body := scheme.body(r, witness)
		dealings = append(dealings, append(body, must(proof.Prove(c.params.dealingProofs(), must(scheme.statement(r, body)), witness))...))
	}
	c.accept(dealings)
	return c
}

func (c panel) checkWorstNoise(t *testing.T, sign int8) {
	p, push, ballots := c.params, field.FromInt(int64(sign)), uint64(c.params.MaxBallots)
	first, answers := powerSum, []question.Answer{questiontest.Places(stvOf14, []int{3, 13})}
	if !p.Ranked() {
		first, answers = p.counters[0], []question.Answer{{0}}
	}
	noise, values := c.deriveVoteNoise(testRing(t, p.Profile), c.key, randomSeed()), p.valuesOf(testVoter, must(question.Encode(p.Questions, answers)))
	fill(noise.u, field.Neg(push))
	noise.u[0] = push
	copy(noise.e1, noise.u)
	fill(noise.e0, push)

	plan := must(disclosure.NewPlan(p.Policy(), p.MaxBallots, func(yield func(uint32, uint32) bool) { yield(0, p.MaxBallots) }))
	var sums []Sum
	for _, slots := range p.Ranges(plan) {
		sums = append(sums, Sum{slots, c.encrypt(c.key, values, noise).times(ballots)})
	}
	total := must(p.NewTotal(Digest{}, sums))
	shares := c.answers(t, total, span(1, p.Members)...)
	for absent := range shares {
		slots := must(p.Recombine(total.C0(), slices.Concat(shares[:absent], shares[absent+1:]), nil))
		used := int64(sign) * field.Centered(field.Sub(slots[0], mulMod(first.delta, ballots*values[0])))
		if left := int64(first.room) - used; left < 0 || (left >= int64(smudgingTerms*p.Threshold) && ballots >= disclosure.MaxPrecinct) {
			t.Errorf("%d of the room for noise is left, so this is not the worst case", left)
		}
		if got, want := must(p.ReadCounts(slots, p.Withheld(plan))), ref(must(p.Counts(testVoter, answers))).scaled(ballots); !slices.Equal(got, want) {
			t.Errorf("counted %v, want %v", got, want)
		}
		want := slices.Repeat([]question.Preferences{{3, 13}}, flag(p.Ranked())*int(ballots))
		if p.Ranked() && !slices.EqualFunc(must(p.ReadRankings(slots, p.MaxBallots))[0], want, slices.Equal) {
			t.Error("the rankings are wrong")
		}
	}
}
