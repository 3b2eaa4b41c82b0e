package ballot

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
)

// A lastVote is the ballot that counts for one voter, and what it says.
type lastVote struct {
	Row
	ciphertext *bfv.Ciphertext
	answers    []question.Answer
}

func randomAnswers(random *rand.Rand, questions []question.Question) (answers []question.Answer) {
	for _, q := range questions {
		answers = append(answers, questiontest.Random(random, q))
	}
	return answers
}

// vote casts a random ballot, which every tenth voter changes. It returns the last as another box would get it.
func (e *election) vote(random *rand.Rand, pass Pass) lastVote {
	params, code := e.Job.Params(), NewChangeCode()
	answers := randomAnswers(random, params.Questions)
	data := made(e.MakeChangeable(pass, code, answers))
	if first := must(e.Verify(data)); pass.Serial%10 == 0 {
		answers = randomAnswers(random, params.Questions)
		data = made(e.MakeChange(pass, code, first.Stub, answers))
		must(e.Verify(data))
	}
	stub, ciphertext, err := ParseBare(params, must(Bare(data)))
	return lastVote{must(stub, err).Row(), ciphertext, answers}
}

// A closed poll has its plan, the votes in each of its sums, their total, and the last t members' shares.
type closed struct {
	plan   *disclosure.Plan
	votes  [][]lastVote
	total  *bfv.Total
	shares []bfv.MemberValue
}

func (e *election) close(t *testing.T, votes []lastVote) (c closed) {
	params, cells := e.Job.Params(), map[uint32]uint32{}
	var serials []uint32
	for _, v := range votes {
		cells[v.Cell]++
		serials = append(serials, v.Serial)
	}
	c.plan = must(disclosure.NewPlan(params.Policy(), uint32(len(votes)), maps.All(cells)))
	var sums []bfv.Sum
	for _, slots := range params.Ranges(c.plan) {
		sums = append(sums, bfv.Sum{SlotRange: slots, Ciphertext: must(bfv.NewCiphertext(params.Profile, params.Slots))})
	}
	c.votes = make([][]lastVote, len(sums))
	assignment := must(c.plan.Assign(seedOf("rows"), serials))
	for _, v := range votes {
		for _, i := range must(assignment.AppendSums(nil, v.Serial, v.Cell)) {
			sums[i].Ciphertext.Add(v.ciphertext)
			c.votes[i] = append(c.votes[i], v)
		}
	}
	c.total = must(params.NewTotal(c.plan.Digest(), sums))
	for member := params.Members; len(c.shares) < params.Threshold; member-- {
		key, slice := e.Key.Digest(), e.slices[member-1]
		share := must(must(e.Job.PrepareShare(key, member, e.secrets[member-1], slice)).Answer(c.total))
		wantError(t, "a share", must(e.Job.NewShareVerifier(key, member, e.keys[member-1], slice)).VerifyAnswer(c.total, share), nil)
		c.shares = append(c.shares, bfv.MemberValue{Member: member, Value: share.Value})
	}
	return c
}

// countInClear adds up the votes, each at the weight that is given for it.
func countInClear(questions []question.Question, votes []lastVote, weigh func(Row) uint64) []uint64 {
	counts := make([]uint64, question.SizeOf(questions...).Counters)
	for _, v := range votes {
		at := 0
		for i, q := range questions {
			for _, count := range questiontest.Counters(q, v.answers[i]) {
				counts[at] += weigh(v.Row) * count
				at++
			}
		}
	}
	return counts
}

func TestACrossTabTalliesExactly(t *testing.T) {
	questions := slices.Concat(questiontest.EveryKind, questiontest.EveryNewKind)
	spec := onRoll(vectorSpec(bfv.Standard, 1000, 1<<30, 0, questions[:len(questions)-1]...))
	spec.Members, spec.Threshold, spec.Changes = 5, 3, 1
	spec.Breakdowns, spec.Uses, spec.GroupMin, spec.CellMin = []uint32{2, 3, 4}, []uint32{0, 2}, 5, 2
	if testing.Short() {
		spec.Profile = bfv.Toy
	}
	e, random := drawSpec(spec), rand.New(rand.NewPCG(1, 2))
	e.deal()
	// The last breakdown's group 1 is too small to show, and takes group 2 with it.
	var votes []lastVote
	for group, voters := range []uint32{30, 2, 12, 20} {
		for i := range voters {
			votes = append(votes, e.vote(random, rollPass(uint32(5000+len(votes)), 1+random.Uint64N(1<<20), i%6+6*uint32(group))))
		}
	}
	want := countInClear(spec.Questions, votes, func(r Row) uint64 { return r.Weight })
	for _, shown := range []func(cell uint32) bool{
		func(c uint32) bool { return c%2 == 0 }, func(c uint32) bool { return c%2 == 1 },
		func(c uint32) bool { return c/6 == 0 }, nil, nil, func(c uint32) bool { return c/6 == 3 },
	} {
		want = append(want, countInClear(spec.Questions, votes, func(r Row) uint64 {
			if shown == nil || !shown(r.Cell) {
				return 0
			}
			return r.Weight
		})...)
	}

	c, params := e.close(t, votes), e.Job.Params()
	withheld := params.Withheld(c.plan)
	if got := must(params.Tally(c.total.C0(), withheld, c.shares)); !slices.Equal(got, want) || !slices.Equal(withheld, []uint32{3, 4}) {
		t.Errorf("counted %v with %v withheld, want %v", got, withheld, want)
	}
	_, err := params.Tally(c.total.C0(), withheld[1:], c.shares)
	wantError(t, "a group that the total lacks", err, bfv.ErrMalformed)

	added, block := make([]uint64, params.CountsLen()), params.CountsLen()/7
	for _, v := range votes {
		for i, count := range must(params.Counts(bfv.Voter{Weight: v.Weight, Group: v.Cell}, v.answers)) {
			added[i] += count
		}
	}
	if clear(added[4*block : 6*block]); !slices.Equal(added, want) {
		t.Errorf("the voters' counts add up to %v, want %v", added, want)
	}
}

func TestRankingsBesideCountersTallyExactly(t *testing.T) {
	stv, pick := question.Question{Kind: question.STV, Options: 14, Max: 13}, questiontest.EveryNewKind[3]
	for _, poll := range []struct {
		profile      bfv.Profile
		most, voters uint32
		questions    []question.Question
		locked       bool
	}{
		{bfv.Toy, 1, 1, []question.Question{stv}, false},
		{bfv.Toy, 84, 84, []question.Question{stv}, true},
		{bfv.Toy, 50, 37, questiontest.EveryNewKind, false},
		{bfv.Standard, 199, 199, []question.Question{pick, stv}, false},
		{bfv.Standard, 1000, 203, []question.Question{pick, stv, testQuestions[2]}, true},
	} {
		if poll.profile == bfv.Standard && testing.Short() {
			continue
		}
		t.Run(fmt.Sprint(poll.profile, poll.voters), func(t *testing.T) {
			t.Parallel()
			spec := onRoll(vectorSpec(poll.profile, poll.most, uint64(poll.most), 0, poll.questions...))
			spec.Breakdowns, spec.Changes = []uint32{3}, 1
			e, pad := dealtWithPad(spec, poll.locked)
			var votes []lastVote
			random := rand.New(rand.NewPCG(3, 4))
			for serial := range poll.voters {
				votes = append(votes, e.vote(random, rollPass(serial, 1<<40, serial%3)))
			}
			c, params := e.close(t, votes), e.Job.Params()
			slots := must(params.Recombine(c.total.C0(), c.shares, pad))
			want := countInClear(spec.Questions, votes, func(Row) uint64 { return 1 })
			if got := must(params.ReadCounts(slots, nil)); !slices.Equal(got, want) {
				t.Errorf("counted %v, want %v", got, want)
			}
			checkRankings(t, spec.Questions, must(params.ReadRankings(slots, poll.voters)), c.votes[1:])
		})
	}
}

func checkRankings(t *testing.T, questions []question.Question, precincts [][]question.Preferences, votes [][]lastVote) {
	stv := question.IndexSTV(questions)
	if len(precincts) != len(votes) {
		t.Fatalf("%d precincts, want %d", len(precincts), len(votes))
	}
	for i, rankings := range precincts {
		got, want := map[string]int{}, map[string]int{}
		for _, ranked := range rankings {
			got[fmt.Sprint(questiontest.Places(questions[stv], ranked))]++
		}
		for _, v := range votes[i] {
			want[fmt.Sprint(v.answers[stv])]++
		}
		if !maps.Equal(got, want) {
			t.Errorf("precinct %d has %v, want %v", i, got, want)
		}
	}
}

// dealtWithPad returns an election that has its key, and if it is locked the pad that its release gives.
func dealtWithPad(spec bfv.Spec, locked bool) (*election, []byte) {
	if !locked {
		e := drawSpec(spec)
		e.deal()
		return e, nil
	}
	secret := must(bfv.GenerateOperatorSecret(spec.Profile, testNetwork))
	key := secret.PublicFor(bfv.V3)
	spec.LockKey = key.Digest()
	e := drawSpec(spec)
	e.keys = append(e.keys, key)
	dealings := e.deal()
	return e, must(e.Job.VerifyRelease(key, e.slices[spec.Members], must(e.Job.Release(secret, e.keys, dealings))))
}
