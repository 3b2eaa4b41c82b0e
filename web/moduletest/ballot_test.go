package moduletest

import (
	"bytes"
	"crypto/ed25519"
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/outcome"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

var polls = flag.Int("polls", 200, "how many random polls to compare")

func randomQuestion(random *rand.Rand) question.Question {
	flip := func() bool { return random.IntN(3) == 0 }
	for {
		q := question.Question{Kind: question.Kind(random.IntN(7)), Options: 1 + random.IntN(5)}
		switch q.Kind {
		case question.Scale, question.Number:
			q.Optional, q.Variance = flip(), q.Kind == question.Number && flip()
		case question.Ranking, question.Borda:
			q.Ties = flip()
		}
		for try := 0; try < 100 && question.CheckV2([]question.Question{q}) != nil; try++ {
			q.Max = 1 + random.IntN(1<<random.IntN(30))
			q.Min = random.IntN(q.Max+1) * random.IntN(2)
		}
		if question.CheckV2([]question.Question{q}) == nil {
			return q
		}
	}
}

// randomParams returns those of a poll that fits, with any number of slots to a counter.
func randomParams(random *rand.Rand) *bfv.Params {
	for {
		spec := bfv.Spec{Profile: bfv.Toy, Members: 3, Threshold: 2 + random.IntN(2), Groups: []int{0, 0, 2, 3}[random.IntN(4)]}
		spec.MaxBallots, spec.MaxWeight = 1+random.Uint32N(1<<random.IntN(21)), 1+random.Uint64N(1<<random.IntN(51))
		for range 1 + random.IntN(2) {
			spec.Questions = append(spec.Questions, randomQuestion(random))
		}
		if params, err := bfv.NewParams(spec); err == nil {
			return params
		}
	}
}

func TestRandomBallotsAreTheSameAndVerify(t *testing.T) {
	t.Parallel()
	random, id := rand.New(rand.NewPCG(1, 2)), [32]byte{1}
	registrar, coefficients := ed25519.NewKeyFromSeed(id[:]), make([]field.Element, bfv.Toy.Degree())
	transcript.Expand(id).Elements(coefficients)
	key := must(bfv.ParseKey(bfv.Toy, field.AppendPacked(nil, coefficients)))
	var members []bfv.Member
	for i := range byte(3) {
		members = append(members, bfv.Member{Identity: bytes.Repeat([]byte{i}, 32), KeyDigest: bfv.Digest{i}})
	}

	var cases []object
	var checkers []*ballot.Poll
	var want [][]byte
	for range *polls {
		params := randomParams(random)
		poll := &ballot.Poll{Job: must(bfv.NewJob(id, id, params, members)), Key: key, Number: 7, Registrar: registrar.Public().(ed25519.PublicKey)}
		terms := ballot.Terms{Job: 7, Group: uint32(random.IntN(max(params.Groups, 1))), Weight: 1 + random.Uint64N(params.MaxWeight)}
		pass := ballot.IssuePass(registrar, id, terms)
		var answers []question.Answer
		for _, q := range params.Questions {
			answers = append(answers, questiontest.Random(random, q))
		}
		data, opening, err := poll.Make(pass, answers)
		checkers, want = append(checkers, poll), append(want, must(data, err))
		cases = append(cases, object{
			"spec": params.Spec, "id": id[:], "members": members, "key": key.Bytes(), "pass": pass.Text(), "answers": opening.Answers, "seed": opening.Seed,
		})
	}
	for i, got := range ask[[]byte](t, "ballot", cases) {
		if _, err := checkers[i].Verify(got.Value); err != nil || !bytes.Equal(got.Value, want[i]) {
			t.Errorf("%+v, answering %v: another ballot: %v %s", cases[i]["spec"], cases[i]["answers"], err, got.Error)
		}
	}
}

func TestTheSameAnswersAreLegal(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	var cases []object
	var want []bool
	for range 20 * *polls {
		q := randomQuestion(random)
		given := append(question.Answer{}, questiontest.Random(random, q)...)
		near := []int{-2, -1, 0, 1, q.Options, q.Options + 1, q.Min - 1, q.Max, q.Max + 1}[random.IntN(9)]
		if at := random.IntN(len(given) + 2); at < len(given) {
			given[at] = near
		} else if at == len(given) {
			given = append(given, near)
		}
		cases, want = append(cases, object{"question": q, "answer": given}), append(want, q.CheckAnswer(given) == nil)
	}
	for i, got := range ask[bool](t, "isLegal", cases) {
		if got.Value != want[i] || got.Error != "" {
			t.Errorf("%+v: got %v", cases[i], got)
		}
	}
}

func TestCountsReadTheSame(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(5, 6))
	var cases []object
	var want []outcome.Question
	for range *polls {
		params := randomParams(random)
		q := params.Questions[0]
		counts, total := make([]uint64, question.SizeOf(q).Counters), uint64(0)
		for range 7 {
			weight := random.Uint64N(params.MaxWeight/7 + 1)
			for i, value := range questiontest.Counters(q, questiontest.Random(random, q)) {
				counts[i] += weight * value
			}
			total += weight
		}
		cases = append(cases, object{"question": q, "counts": counts, "weight": total})
		want = append(want, must(outcome.Read([]question.Question{q}, counts, total))[0])
	}
	for i, got := range ask[outcome.Question](t, "outcome", cases) {
		if diff := cmp.Diff(want[i], got.Value); diff != "" {
			t.Errorf("%+v: %s\n%s", cases[i], got.Error, diff)
		}
	}
}
