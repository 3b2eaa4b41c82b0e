// Package questiontest makes up answers, and counts them in the clear. It shares
// no arithmetic with the rules, so a tally can be checked against it.
package questiontest

import (
	"math/rand/v2"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// EveryKind has a small question of each kind, and of each way to ask it.
var EveryKind = []question.Question{
	{Kind: question.Pick, Options: 3, Min: 1, Max: 1},
	{Kind: question.Pick, Options: 4, Min: 1, Max: 3},
	{Kind: question.Scale, Options: 2, Max: 2},
	{Kind: question.Scale, Options: 2, Min: 1, Max: 3, Optional: true},
	{Kind: question.Number, Options: 2, Max: 10},
	{Kind: question.Number, Options: 1, Max: 12, Variance: true},
	{Kind: question.Number, Options: 1, Min: 18, Max: 30, Variance: true, Optional: true},
	{Kind: question.Budget, Options: 3, Min: 2, Max: 5},
	{Kind: question.Budget, Options: 2, Min: 6, Max: 6},
	{Kind: question.Quadratic, Options: 2, Max: 5},
	{Kind: question.Ranking, Options: 4},
	{Kind: question.Ranking, Options: 3, Ties: true},
	{Kind: question.Borda, Options: 4},
	{Kind: question.Borda, Options: 4, Ties: true},
}

// Random returns a legal answer. Any legal answer may come.
func Random(random *rand.Rand, q question.Question) question.Answer {
	between := func(least, most int) int { return least + random.IntN(most-least+1) }
	order := random.Perm(q.Options)
	if q.Kind == question.Pick {
		return order[:between(q.Min, q.Max)]
	}
	answer, left := make(question.Answer, q.Options), q.Max
	if q.Kind == question.Budget {
		left = between(q.Min, q.Max)
	}
	for i, option := range order {
		switch {
		case (q.Optional || q.Ties) && random.IntN(4) == 0:
			answer[option] = question.NoAnswer
		case q.Ties:
			answer[option] = between(1, q.Options)
		case q.Ranks():
			answer[option] = i + 1
		case q.Kind == question.Budget && i == q.Options-1:
			answer[option] = left
		case q.Kind == question.Budget:
			answer[option] = between(0, left)
			left -= answer[option]
		case q.Kind == question.Quadratic:
			most := question.Question{Max: left}.MostVotes()
			answer[option] = between(-most, most)
			left -= answer[option] * answer[option]
		default:
			answer[option] = between(q.Min, q.Max)
		}
	}
	return answer
}

// Counters returns what a legal answer of weight 1 adds to each of its question's counters.
func Counters(q question.Question, answer question.Answer) (counters []uint64) {
	if q.Kind == question.Pick {
		counters = make([]uint64, q.Options)
		for _, option := range answer {
			counters[option] = 1
		}
		return counters
	}
	if q.Ranks() {
		return rankingCounters(q, answer)
	}
	for _, value := range answer {
		switch q.Kind {
		case question.Scale:
			for step := q.Min; step <= q.Max; step++ {
				counters = append(counters, oneIf(value == step))
			}
		case question.Quadratic:
			counters = append(counters, uint64(value+q.MostVotes()))
		default:
			given := uint64(max(value, 0))
			counters = append(counters, given)
			if q.Variance {
				counters = append(counters, given*given)
			}
			if q.Optional {
				counters = append(counters, oneIf(value != question.NoAnswer))
			}
		}
	}
	return counters
}

func rankingCounters(q question.Question, places question.Answer) (counters []uint64) {
	for x, mine := range places {
		var beaten uint64
		for y, theirs := range places {
			beats := oneIf(mine != question.NoAnswer && (theirs == question.NoAnswer || mine < theirs))
			beaten += beats
			if q.Kind == question.Ranking && (x < y || (x > y && q.Ties)) {
				counters = append(counters, beats)
			}
		}
		if q.Kind == question.Borda {
			counters = append(counters, beaten)
		}
	}
	return counters
}

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
