// Package questiontest makes up answers, and counts them in the clear. It shares
// no arithmetic with the rules, so a tally can be checked against it.
package questiontest

import (
	"math/rand/v2"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// EveryKind has a small question of each kind, and of each way to ask it, that version 2 has.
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

// EveryNewKind has one of each that version 3 adds. The last is its only STV.
var EveryNewKind = []question.Question{
	{Kind: question.Pick, Options: 4, Min: 2, Max: 2, Optional: true},
	{Kind: question.Pick, Options: 3, Max: 2, Optional: true},
	{Kind: question.Pick, Options: 4, Max: 4, Costs: []int64{5, 0, 3, 4}, MaxCost: 7},
	{
		Kind: question.Pick, Options: 6, Min: 2, Max: 3, Optional: true, Costs: []int64{1, 2, 3, 1, 2, 1}, MaxCost: 5,
		Categories: []question.Category{{Options: []int{0, 2}, Min: 1, Max: 1}, {Options: []int{1, 3, 4}, MaxCost: 3}},
	},
	{Kind: question.Borda, Options: 4, Points: []int{5, 2}},
	{Kind: question.Borda, Options: 4, Min: 3, Points: []int{3, 2, 1}},
	{Kind: question.STV, Options: 4, Min: 1, Max: 3},
}

// Random returns a legal answer. Any legal answer may come.
func Random(random *rand.Rand, q question.Question) question.Answer {
	between := func(least, most int) int { return least + random.IntN(most-least+1) }
	order := random.Perm(q.Options)
	switch {
	case q.Kind == question.Pick && q.Optional && random.IntN(4) == 0:
		return question.Answer{}
	case q.Kind == question.Pick:
		// Limits may leave so few legal picks that chance finds none.
		for range 1000 {
			if picks := order[:between(q.Min, q.Max)]; WithinLimits(q, picks) {
				return picks
			}
			order = random.Perm(q.Options)
		}
		return q.Least()
	case q.Places() > 0:
		return Places(q, order[:between(q.Min, q.Places())])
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

// WithinLimits reports whether distinct picks keep to a question's caps on cost, and to its categories.
func WithinLimits(q question.Question, picks question.Answer) bool {
	everything := question.Category{Options: picks, MaxCost: q.MaxCost}
	for _, c := range append(slices.Clone(q.Categories), everything) {
		picked, cost := 0, int64(0)
		for _, option := range picks {
			if slices.Contains(c.Options, option) {
				picked++
				if c.MaxCost > 0 {
					cost += q.Costs[option]
				}
			}
		}
		if picked < c.Min || (c.Max > 0 && picked > c.Max) || cost > c.MaxCost {
			return false
		}
	}
	return true
}

// Places returns the answer that ranks just these options.
func Places(q question.Question, ranked question.Preferences) question.Answer {
	answer := slices.Repeat(question.Answer{question.NoAnswer}, q.Options)
	for i, option := range ranked {
		answer[option] = i + 1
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
		if q.Optional {
			counters = append(counters, oneIf(len(answer) > 0))
		}
		return counters
	}
	if q.Kind == question.STV {
		return nil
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
		if len(q.Points) > 0 && mine != question.NoAnswer {
			beaten = uint64(q.Points[mine-1])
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
