package question_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
)

// randomLimits returns a small pick whose fields are each valid, and whose limits may not be met.
func randomLimits(random *rand.Rand) Question {
	q := Question{Options: 2 + random.IntN(5), Optional: random.IntN(2) == 0, MaxCost: 1 + int64(random.IntN(15))}
	q.Max = 1 + random.IntN(q.Options)
	q.Min = random.IntN(q.Max + 1)
	members := make([][]int, 3)
	for option := range q.Options {
		c := random.IntN(3)
		q.Costs, members[c] = append(q.Costs, int64(random.IntN(6))), append(members[c], option)
	}
	for _, options := range members[1:] {
		if n := len(options); n > 0 {
			most := 1 + random.IntN(n)
			q.Categories = append(q.Categories, question.Category{Options: options, Min: random.IntN(most + 1), Max: most % n, MaxCost: int64(random.IntN(8))})
		}
	}
	return q
}

func TestLimitsAreRefusedExactlyWhenNoPicksMeetThem(t *testing.T) {
	random, refused := rand.New(rand.NewPCG(5, 6)), 0
	for range 5000 {
		q := randomLimits(random)
		err, met := question.Check([]Question{q}), false
		for set := 1; set < 1<<q.Options; set++ {
			picks := Answer(slices.DeleteFunc(random.Perm(q.Options), func(option int) bool { return set>>option&1 == 0 }))
			legal := q.Min <= len(picks) && len(picks) <= q.Max && questiontest.WithinLimits(q, picks)
			if met = met || legal; err == nil && legal != (q.CheckAnswer(picks) == nil) {
				t.Fatalf("%+v is wrong about %v", q, picks)
			}
		}
		if met != (err == nil) || (met && q.CheckAnswer(q.Least()) != nil) {
			t.Fatalf("%+v: got %v, and some picks meet it: %t", q, err, met)
		}
		if !met {
			refused++
		}
	}
	if refused < 500 || refused > 4500 {
		t.Errorf("%d of 5000 were refused, which tests only one side", refused)
	}
}

func TestAFormMayNotReach2To39(t *testing.T) {
	costly := Question{Options: 1000, Max: 1, Costs: slices.Repeat([]int64{549_000_000}, 1000), MaxCost: 377_906_943}
	costly.Costs[0], costly.Costs[1], costly.Costs[2] = 0, 823_500_000, 823_500_000
	budget := Question{Kind: question.Budget, Options: 2046, Max: 1<<28 - 1}
	for _, q := range []Question{costly, budget} {
		if got := largestReach([]Question{q}); question.Check([]Question{q}) != nil || got >= 1<<39 || got < 1<<39-2048 {
			t.Errorf("a question of kind %d that reaches %g is refused, or not at the edge", q.Kind, got)
		}
	}
	costly.MaxCost++
	budget.Max++
	if question.Check([]Question{costly}) == nil || question.Check([]Question{budget}) == nil {
		t.Error("a question beyond the edge passes")
	}
}

func TestInvalidQuestionsOfVersion3(t *testing.T) {
	in := func(categories ...question.Category) Question {
		return Question{Options: 3, Max: 3, Categories: categories}
	}
	type c = question.Category
	for name, q := range map[string]Question{
		"an unknown kind":           {Kind: question.STV + 1, Options: 2},
		"too many options":          {Options: 2049, Max: 1},
		"an optional budget":        {Kind: question.Budget, Options: 2, Max: 1, Optional: true},
		"costs on a budget":         {Kind: question.Budget, Options: 1, Max: 1, Costs: []int64{1}, MaxCost: 1},
		"costs with no cap":         {Options: 1, Max: 1, Costs: []int64{1}},
		"a cap with too few costs":  {Options: 2, Max: 1, Costs: []int64{1}, MaxCost: 1},
		"a cost that pays back":     {Options: 2, Max: 2, Costs: []int64{2, -1}, MaxCost: 1},
		"a negative cap":            {Options: 1, Max: 1, Costs: []int64{0}, MaxCost: -1},
		"a vast cap":                {Options: 1, Max: 1, Costs: []int64{0}, MaxCost: math.MaxInt},
		"an empty category":         in(c{}),
		"no such option":            in(c{Options: []int{3}}),
		"options out of order":      in(c{Options: []int{1, 0}}),
		"categories that overlap":   in(c{Options: []int{0, 1}}, c{Options: []int{1, 2}}),
		"a category's negative max": in(c{Options: []int{0}, Max: -1}),
		"a category's cap, no cost": in(c{Options: []int{0}, MaxCost: 1}),
		"points on a pick":          {Options: 2, Max: 1, Points: []int{1}},
		"points that rise":          {Kind: question.Borda, Options: 2, Points: []int{1, 2}},
		"negative points":           {Kind: question.Borda, Options: 2, Points: []int{1, -1}},
		"no points at all":          {Kind: question.Borda, Options: 2, Points: []int{0}},
		"more places than options":  {Kind: question.Borda, Options: 2, Points: []int{3, 2, 1}},
		"more ranked than places":   {Kind: question.Borda, Options: 3, Min: 2, Points: []int{1}},
		"an STV with ties":          {Kind: question.STV, Options: 3, Max: 3, Ties: true},
		"an STV of no places":       {Kind: question.STV, Options: 3},
		"a ranking beyond q":        {Kind: question.STV, Options: 14, Max: 14},
	} {
		if err := question.Check([]Question{q}); !errors.Is(err, question.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := question.Check(questiontest.EveryNewKind); err != nil || question.Check(slices.Repeat(questiontest.EveryNewKind, 2)) == nil {
		t.Errorf("one STV is refused (%v), or two pass", err)
	}
	for _, q := range questiontest.EveryNewKind {
		if question.CheckV2([]Question{q}) == nil {
			t.Errorf("version 2 takes %+v", q)
		}
	}
}

func TestARankingsValueSaysExactlyItsPreferences(t *testing.T) {
	for _, q := range []Question{{Kind: question.STV, Options: 4, Max: 4}, {Kind: question.STV, Options: 5, Min: 2, Max: 3}} {
		rule, answers := question.RuleOf([]Question{q}), map[uint64]string{}
		for _, answer := range legalAnswers(q) {
			vote, _ := question.Encode([]Question{q}, []Answer{answer})
			answers[uint64(rule.Ranking.Of(vote))] = fmt.Sprint(answer)
		}
		for value := range uint64(10_000) {
			ranked, ok := q.Preferences(value)
			if want, legal := answers[value]; ok != legal || (ok && fmt.Sprint(questiontest.Places(q, ranked)) != want) {
				t.Fatalf("%+v reads %d as %v, want %q", q, value, ranked, want)
			}
		}
	}
}

func TestTheLongestRankingsFitTheField(t *testing.T) {
	for options, want := range map[int]int{2: 2, 13: 13, 14: 13, 25: 10, 40: 9, 2048: 4} {
		q, highest := Question{Kind: question.STV, Options: options, Max: question.MostPlaces(options)}, question.Preferences{}
		for place := range q.Max {
			highest = append(highest, options-q.Max+place)
		}
		vote, err := question.Encode([]Question{q}, []Answer{questiontest.Places(q, highest)})
		if err != nil {
			t.Fatal(err)
		}
		value := uint64(question.RuleOf([]Question{q}).Ranking.Of(vote))
		if got, ok := q.Preferences(value); q.Max != want || value >= field.Q || !ok || !slices.Equal(got, highest) {
			t.Errorf("%d options have %d places, and %v comes back as %v", options, q.Max, highest, got)
		}
	}
}

// FuzzCheck holds a question that passes to its promises: its least answer obeys its rule, which has the size that was given.
func FuzzCheck(f *testing.F) {
	f.Add(uint8(0), int8(4), int8(1), int8(3), true, int8(9), []byte{1, 2, 3, 4}, []byte{}, []byte{0, 2}, int8(1), int8(0), int8(3))
	f.Add(uint8(6), int8(4), int8(1), int8(0), false, int8(0), []byte{}, []byte{3, 1}, []byte{}, int8(0), int8(0), int8(0))
	f.Fuzz(func(t *testing.T, kind uint8, options, least, most int8, optional bool, maxCost int8, costs, points, members []byte, cMin, cMax, cCost int8) {
		ints := func(data []byte) (numbers []int) {
			for _, b := range data {
				numbers = append(numbers, int(int8(b)))
			}
			return numbers
		}
		q := Question{
			Kind: question.Kind(kind), Options: int(options % 20), Min: int(least), Max: int(most), Optional: optional,
			MaxCost: int64(maxCost), Points: ints(points),
		}
		for _, cost := range ints(costs) {
			q.Costs = append(q.Costs, int64(cost))
		}
		for options := range slices.Chunk(ints(members), 3) {
			q.Categories = append(q.Categories, question.Category{Options: options, Min: int(cMin), Max: int(cMax), MaxCost: int64(cCost)})
		}
		if question.Check([]Question{q}) != nil {
			return
		}
		rule := question.RuleOf([]Question{q})
		vote, err := question.Encode([]Question{q}, []Answer{q.Least()})
		if err != nil || !obeys(rule, vote) || question.SizeOf(q) != (question.Size{Bits: rule.Bits, Trits: len(rule.Trits), Counters: len(q.Bounds())}) {
			t.Errorf("%+v has a least answer that fails (%v), or another size", q, err)
		}
	})
}

// Anybody can have replicas check questions, so the check must stop long before 256 of the widest.
func TestTheCheckStopsAtFarMoreOptionsThanFit(t *testing.T) {
	questions := slices.Repeat([]Question{{Options: question.MaxOptions, Max: 1}}, question.MaxQuestions)
	if err := question.Check(questions); !errors.Is(err, question.ErrInvalid) || !strings.Contains(err.Error(), "question 5 ") {
		t.Errorf("got %v", err)
	}
}
