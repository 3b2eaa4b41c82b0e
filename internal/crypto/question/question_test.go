package question_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
)

type (
	Question = question.Question
	Answer   = question.Answer
)

func obeys(rule *question.Rule, vote question.Vote) bool {
	return !slices.ContainsFunc(rule.Trits, func(f question.Form) bool { return f.Of(vote) < -1 || f.Of(vote) > 1 })
}

func countersOf(rule *question.Rule, vote question.Vote) (counters []uint64) {
	for _, f := range rule.Counters {
		counters = append(counters, uint64(f.Of(vote)))
	}
	return counters
}

// legalAnswers tries every list of values that comes near to being an answer.
func legalAnswers(q Question) (legal []Answer) {
	top := max(q.Max, q.Options) + 1
	least := -2
	if q.Kind == question.Quadratic {
		least = -top
	}
	var extend func(Answer)
	extend = func(answer Answer) {
		if q.CheckAnswer(answer) == nil {
			legal = append(legal, answer)
		}
		for value := least; value <= top && len(answer) < q.Options; value++ {
			extend(append(slices.Clone(answer), value))
		}
	}
	extend(Answer{})
	return legal
}

// Every setting of the bits is tried. Those that obey the rule must count for
// what some legal answer does, and every legal answer must have one. So there is
// no cycle of three, no R + 1, no false product bit and no overspent budget.
func TestRulesAdmitExactlyTheLegalAnswers(t *testing.T) {
	questions := append(slices.Concat(questiontest.EveryKind, questiontest.EveryNewKind), Question{Kind: question.STV, Options: 3, Max: 3},
		Question{Kind: question.Pick, Options: 3, Max: 1}, Question{Kind: question.Ranking, Options: 5}, Question{Kind: question.Ranking, Options: 4, Ties: true})
	for most := 1; most <= 17; most++ {
		questions = append(questions, Question{Kind: question.Number, Options: 1, Max: most, Variance: true})
	}
	for _, q := range questions {
		rule, want, got := question.RuleOf([]Question{q}), map[string]bool{}, map[string]bool{}
		for _, answer := range legalAnswers(q) {
			vote, err := question.Encode([]Question{q}, []Answer{answer})
			counters := questiontest.Counters(q, answer)
			if err != nil || slices.Max(vote) > 1 || !obeys(rule, vote) || !slices.Equal(countersOf(rule, vote), counters) {
				t.Fatalf("%+v: %v became %v (%v)", q, answer, vote, err)
			}
			want[fmt.Sprint(counters, rule.Ranking.Of(vote))] = true
		}
		vote, largest := make(question.Vote, rule.Bits), make([]uint64, len(rule.Counters))
		for setting := range uint64(1) << rule.Bits {
			for i := range vote {
				vote[i] = (setting >> i) & 1
			}
			if obeys(rule, vote) {
				got[fmt.Sprint(countersOf(rule, vote), rule.Ranking.Of(vote))] = true
				for i, x := range countersOf(rule, vote) {
					largest[i] = max(largest[i], x)
				}
			}
		}
		if !maps.Equal(got, want) || !slices.Equal(largest, q.Bounds()) {
			t.Errorf("%+v: the rule allows %d outcomes up to %v, and the question %d up to %v", q, len(got), largest, len(want), q.Bounds())
		}
	}
}

func TestKnownNumbersOfAnswers(t *testing.T) {
	for _, test := range []struct {
		q    Question
		want int
	}{
		{Question{Kind: question.Ranking, Options: 5}, 120},
		{Question{Kind: question.Ranking, Options: 4, Ties: true}, 75},
		{Question{Kind: question.Quadratic, Options: 2, Max: 5}, 21},
		{Question{Kind: question.Budget, Options: 3, Min: 4, Max: 4}, 15},
		{Question{Kind: question.Pick, Options: 4, Min: 1, Max: 2}, 10},
		{Question{Kind: question.Scale, Options: 2, Max: 2, Optional: true}, 16},
		{Question{Kind: question.Pick, Options: 4, Min: 2, Max: 2, Optional: true}, 7},
		{Question{Kind: question.Pick, Options: 3, Max: 3, Costs: []int64{1, 2, 3}, MaxCost: 3}, 5},
		{Question{Kind: question.Borda, Options: 4, Points: []int{2, 1}}, 17},
		{Question{Kind: question.Borda, Options: 4, Min: 2, Points: []int{3, 2, 1}}, 36},
		{Question{Kind: question.Number, Options: 1, Min: 3, Max: 9}, 7},
		{Question{Kind: question.Number, Options: 1, Max: 1, Optional: true}, 3},
	} {
		q, want := test.q, test.want
		outcomes := map[string]bool{}
		for _, answer := range legalAnswers(q) {
			outcomes[fmt.Sprint(questiontest.Counters(q, answer))] = true
		}
		if len(outcomes) != want {
			t.Errorf("%+v has %d different answers, want %d", q, len(outcomes), want)
		}
	}
}

var largest = []Question{
	{Kind: question.Pick, Options: 256, Max: 256},
	{Kind: question.Scale, Options: 3, Max: question.MaxScale},
	{Kind: question.Number, Options: 3, Min: 7, Max: question.MaxValue, Variance: true, Optional: true},
	{Kind: question.Budget, Options: 256, Max: question.MaxValue},
	{Kind: question.Quadratic, Options: 256, Max: question.MaxCredits},
	{Kind: question.Borda, Options: 20, Ties: true},
}

func TestManyQuestionsTogether(t *testing.T) {
	questions, random := slices.Concat(questiontest.EveryKind, questiontest.EveryNewKind, largest), rand.New(rand.NewPCG(1, 2))
	rule := question.RuleOf(questions)
	if got := (question.Size{Bits: rule.Bits, Trits: len(rule.Trits), Counters: len(rule.Counters)}); got != question.SizeOf(questions...) {
		t.Errorf("the rule has %+v, and is said to have %+v", got, question.SizeOf(questions...))
	}
	for round := range 20 {
		var answers []Answer
		var want []uint64
		for _, q := range questions {
			answer := q.Least()
			if round > 0 {
				answer = questiontest.Random(random, q)
			}
			answers, want = append(answers, answer), append(want, questiontest.Counters(q, answer)...)
		}
		vote, err := question.Encode(questions, answers)
		if err != nil || !obeys(rule, vote) || !slices.Equal(countersOf(rule, vote), want) {
			t.Fatalf("round %d is counted wrongly (%v)", round, err)
		}
	}
}

// A proof checks forms modulo q. That is the same as checking them in the
// integers only if none can reach q/2.
func TestNoFormCanWrapAround(t *testing.T) {
	if reach := largestReach(largest); reach >= field.Q/2 {
		t.Fatalf("a form reaches %g", reach)
	}
}

func largestReach(questions []Question) (most float64) {
	for _, f := range question.RuleOf(questions).Trits {
		reach := math.Abs(float64(f.Constant))
		for _, term := range f.Terms {
			reach += math.Abs(float64(term.Times))
		}
		most = max(most, reach)
	}
	return most
}

func TestInvalidQuestions(t *testing.T) {
	if err := question.CheckV2(slices.Concat(questiontest.EveryKind, largest)); err != nil {
		t.Error(err)
	}
	for name, q := range map[string]Question{
		"an unknown kind":        {Kind: question.Borda + 1, Options: 2},
		"no options":             {Max: 1},
		"too many options":       {Options: 257, Max: 1},
		"no picks":               {Options: 2},
		"a negative least":       {Options: 2, Min: -1, Max: 1},
		"more picks than there":  {Options: 2, Max: 3},
		"least above most":       {Options: 2, Min: 2, Max: 1},
		"an optional pick":       {Options: 2, Max: 1, Optional: true},
		"a pick with ties":       {Options: 2, Max: 1, Ties: true},
		"a scale of one step":    {Kind: question.Scale, Options: 1, Min: 1, Max: 1},
		"a long scale":           {Kind: question.Scale, Options: 1, Max: 256},
		"a scale's variance":     {Kind: question.Scale, Options: 1, Max: 2, Variance: true},
		"a vast number":          {Kind: question.Number, Options: 1, Max: question.MaxValue + 1},
		"a budget that can wrap": {Kind: question.Budget, Options: 16, Max: math.MaxInt},
		"too many credits":       {Kind: question.Quadratic, Options: 2, Max: question.MaxCredits + 1},
		"credits to be spent":    {Kind: question.Quadratic, Options: 2, Min: 1, Max: 4},
		"a ranking of one":       {Kind: question.Ranking, Options: 1},
		"a ranking with a range": {Kind: question.Borda, Options: 3, Max: 1},
	} {
		if err := question.CheckV2([]Question{q}); !errors.Is(err, question.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if question.CheckV2(nil) == nil || question.CheckV2(slices.Repeat(questiontest.EveryKind[:1], 257)) == nil {
		t.Error("a poll may have no questions, or 257")
	}
}

func TestVastValuesAreRefused(t *testing.T) {
	for _, q := range questiontest.EveryKind {
		for _, value := range []int{math.MinInt, math.MaxInt, math.MinInt + 1} {
			answer := q.Least()
			answer[0] = value
			if _, err := question.Encode([]Question{q}, []Answer{answer}); !errors.Is(err, question.ErrInvalidAnswer) {
				t.Errorf("%+v takes %d: %v", q, value, err)
			}
		}
	}
	if _, err := question.Encode(questiontest.EveryKind, nil); !errors.Is(err, question.ErrInvalidAnswer) {
		t.Errorf("no answers: %v", err)
	}
}
