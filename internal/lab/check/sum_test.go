package check

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

func TestCountersOfTiesAndNoAnswer(t *testing.T) {
	const none = workload.NoAnswer
	for _, test := range []struct {
		question     workload.Question
		answer, want []int
	}{
		{workload.Question{Kind: workload.Ranking, Options: 3}, []int{2, 3, 1}, []int{1, 0, 0}},
		{workload.Question{Kind: workload.Ranking, Options: 3, Ties: true}, []int{2, none, 2}, []int{1, 0, 0, 0, 0, 1}},
		{workload.Question{Kind: workload.Borda, Options: 4, Ties: true}, []int{none, 1, 3, none}, []int{0, 3, 2, 0}},
		{workload.Question{Kind: workload.Score, Options: 2, Max: 1, Optional: true}, []int{1, none}, []int{0, 1, 0, 0}},
		{workload.Question{Kind: workload.Number, Options: 2, Max: 9, Optional: true}, []int{none, 3}, []int{0, 0, 0, 3, 9, 1}},
	} {
		got := make([]int, counterCount(test.question))
		eachCounter(test.question, test.answer, func(counter, value int) { got[counter] += value })
		if !slices.Equal(got, test.want) {
			t.Errorf("%+v: %v gives %v, want %v", test.question, test.answer, got, test.want)
		}
	}
}
