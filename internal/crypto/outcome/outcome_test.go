package outcome

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
)

type cast struct {
	weight uint64
	answer question.Answer
}

func tally(t *testing.T, q question.Question, votes ...cast) Question {
	t.Helper()
	counts, weight := make([]uint64, question.SizeOf(q).Counters), uint64(0)
	for _, v := range votes {
		if err := q.CheckAnswer(v.answer); err != nil {
			t.Fatal(err)
		}
		for i, x := range questiontest.Counters(q, v.answer) {
			counts[i] += v.weight * x
		}
		weight += v.weight
	}
	outcomes, err := Read([]question.Question{q}, counts, weight)
	if err != nil {
		t.Fatal(err)
	}
	return outcomes[0]
}

func TestEveryKind(t *testing.T) {
	const none = question.NoAnswer
	type a = question.Answer
	for name, test := range map[string]struct {
		q     question.Question
		votes []cast
		want  Question
	}{
		"a choice with blanks": {question.Question{Options: 2, Max: 1}, []cast{{3, a{1}}, {2, a{}}}, Question{Totals: []int64{0, 3}, Blank: 2}},
		"approval":             {question.Question{Options: 2, Max: 2}, []cast{{3, a{0, 1}}, {9, a{}}}, Question{Totals: []int64{3, 3}}},
		"two, or abstain":      {question.Question{Options: 2, Min: 2, Max: 2, Optional: true}, []cast{{3, a{0, 1}}, {9, a{}}}, Question{Totals: []int64{3, 3}, Blank: 9}},
		"transferable votes":   {question.Question{Kind: question.STV, Options: 2, Max: 2}, []cast{{1, a{2, 1}}}, Question{}},
		"points": {
			question.Question{Kind: question.Borda, Options: 3, Points: []int{5, 1}}, []cast{{3, a{1, 2, none}}, {2, a{none, none, 1}}},
			Question{Totals: []int64{15, 3, 10}, Places: []int{1, 3, 2}},
		},
		"a scale": {
			question.Question{Kind: question.Scale, Options: 2, Min: 1, Max: 4, Optional: true},
			[]cast{{2, a{1, none}}, {2, a{4, none}}, {7, a{none, none}}},
			Question{Totals: []int64{10, 0}, Values: []Values{{4, 2.5, 2.25, []uint64{2, 0, 0, 2}, 2.5}, {Counts: []uint64{0, 0, 0, 0}}}},
		},
		"a number whose variance is tiny beside its mean": {
			question.Question{Kind: question.Number, Options: 1, Min: 5, Max: 40_000_001, Variance: true, Optional: true},
			[]cast{{1, a{40_000_000}}, {1, a{40_000_001}}, {5, a{none}}},
			Question{Totals: []int64{80_000_001}, Values: []Values{{Answered: 2, Mean: 40_000_000.5, Variance: 0.25}}},
		},
		"a budget": {
			question.Question{Kind: question.Budget, Options: 2, Max: 10}, []cast{{1, a{10, 0}}, {3, a{2, 4}}},
			Question{Totals: []int64{16, 12}, Values: []Values{{Answered: 4, Mean: 4}, {Answered: 4, Mean: 3}}},
		},
		"quadratic votes": {
			question.Question{Kind: question.Quadratic, Options: 2, Max: 10}, []cast{{2, a{-3, 1}}, {1, a{2, 2}}},
			Question{Totals: []int64{-4, 4}},
		},
		"a ranking with ties": {
			question.Question{Kind: question.Ranking, Options: 3, Ties: true}, []cast{{2, a{1, 1, none}}, {1, a{none, none, 1}}},
			Question{Totals: []int64{2, 2, 2}, Beats: [][]uint64{{0, 0, 2}, {0, 0, 2}, {1, 1, 0}}, Places: []int{1, 1, 3}},
		},
		"Borda": {
			question.Question{Kind: question.Borda, Options: 3}, []cast{{3, a{1, 2, 3}}, {2, a{3, 1, 2}}},
			Question{Totals: []int64{6, 7, 2}, Places: []int{2, 1, 3}},
		},
	} {
		if diff := cmp.Diff(test.want, tally(t, test.q, test.votes...)); diff != "" {
			t.Errorf("%s (-want +got):\n%s", name, diff)
		}
	}
}

// The textbook's 45 voters have no Condorcet winner, and Schulze's method gives E, A, C, B, D.
func TestSchulzeBreaksACycle(t *testing.T) {
	var votes []cast
	for order, weight := range map[string]uint64{"ACBED": 5, "ADECB": 5, "BEDAC": 8, "CABED": 3, "CAEBD": 7, "CBADE": 2, "DCEBA": 7, "EBADC": 8} {
		var places question.Answer
		for _, name := range "ABCDE" {
			places = append(places, 1+strings.IndexRune(order, name))
		}
		votes = append(votes, cast{weight, places})
	}
	got := tally(t, question.Question{Kind: question.Ranking, Options: 5}, votes...)
	if !slices.Equal(got.Places, []int{2, 4, 3, 5, 1}) || !slices.Equal(got.Winners(), []int{4}) || !slices.Equal(got.Beats[4], []uint64{23, 27, 21, 31, 0}) {
		t.Errorf("got %+v", got)
	}
}

func TestMargin(t *testing.T) {
	byTotals, _ := Question{Totals: []int64{40, -3, 4}}.Margin()
	headToHead, _ := Question{Totals: []int64{5, 5}, Beats: [][]uint64{{0, 4}, {6, 0}}}.Margin()
	if _, ok := (Question{Totals: []int64{1}}).Margin(); ok || byTotals != 7 || headToHead != 2 {
		t.Errorf("got margins of %d and %d, and for one option %t", byTotals, headToHead, ok)
	}
}

func TestCountsMustFit(t *testing.T) {
	if _, err := Read(questiontest.EveryKind, []uint64{1}, 1); !errors.Is(err, ErrCounts) {
		t.Errorf("got %v", err)
	}
	// A committee that is wholly corrupt can have any counts published.
	for _, count := range []uint64{0, 1 << 63, 1<<64 - 1} {
		counts := slices.Repeat([]uint64{count}, question.SizeOf(questiontest.EveryKind...).Counters)
		if _, err := Read(questiontest.EveryKind, counts, 0); err != nil {
			t.Error(err)
		}
	}
}
