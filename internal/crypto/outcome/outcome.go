// Package outcome reads a poll's counts as people would: totals, means, medians,
// spreads and winners. It is pure arithmetic. All its figures are weighted.
package outcome

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// ErrCounts reports counts that are not those of the questions.
var ErrCounts = errors.New("the counts do not fit the questions")

// A Question is the outcome of one question. Fields that its kind does not give are zero.
type Question struct {
	// Totals has, for each option: the weight that picked it; the sum of its values
	// or points; its votes for, less those against; or, in a ranking, its Borda
	// score, which is a point for each other option that a voter placed below it.
	Totals []int64
	// Blank is the weight that picked nothing. The tally shows it only if the pick is optional, or of at most one.
	Blank uint64
	// Values describes each option of a scale, a number or a budget.
	Values []Values
	// Beats[a][b] is the weight that placed option a above option b.
	Beats [][]uint64
	// Places has each option's place in a ranking, from 1: by Schulze's method
	// if there is Beats, and otherwise by Borda score. Options that tie share a place.
	Places []int
}

// Values describes the values that one option was given.
type Values struct {
	// Answered is the weight that gave a value. If it is zero, so is the rest.
	Answered uint64
	Mean     float64
	// Variance is that of all the values, not an estimate from a sample. A scale has it, and a number that asks.
	Variance float64
	// Counts has the weight at each step of a scale, from the lowest. Only a scale has a
	// Median. That of an even weight lies halfway between the two middle values.
	Counts []uint64
	Median float64
}

// Read reads the counts of everyone, or of one group. weight is the sum of their ballots' weights.
func Read(questions []question.Question, counts []uint64, weight uint64) ([]Question, error) {
	if err := question.Check(questions); err != nil {
		return nil, err
	}
	if want := question.SizeOf(questions...).Counters; len(counts) != want {
		return nil, fmt.Errorf("%w: %d counts for %d counters", ErrCounts, len(counts), want)
	}
	outcomes := make([]Question, len(questions))
	for i, q := range questions {
		n := question.SizeOf(q).Counters
		outcomes[i], counts = read(q, counts[:n], weight), counts[n:]
	}
	return outcomes, nil
}

func read(q question.Question, counts []uint64, weight uint64) (o Question) {
	switch {
	case q.Kind == question.Ranking:
		return readRanking(q, counts, weight)
	case q.Kind == question.STV:
		return o // it has rankings, and no counts
	case q.Kind == question.Pick && q.Optional:
		counts, o.Blank = counts[:q.Options], weight-min(weight, counts[q.Options])
	}
	for option := range slices.Chunk(counts, len(counts)/q.Options) {
		total := option[0]
		switch q.Kind {
		case question.Scale:
			var values Values
			total, values = readScale(q, option)
			o.Values = append(o.Values, values)
		case question.Number, question.Budget:
			o.Values = append(o.Values, readNumber(q, option, weight))
		case question.Quadratic:
			total -= weight * uint64(q.MostVotes())
		}
		o.Totals = append(o.Totals, int64(total))
	}
	switch {
	case q.Kind == question.Borda:
		o.Places = count.Places(o.Totals)
	case q.Kind == question.Pick && q.Min == 0 && q.Max == 1:
		o.Blank = weight - min(weight, sum(counts))
	}
	return o
}

func readScale(q question.Question, counts []uint64) (total uint64, v Values) {
	squares := new(big.Int)
	for step, count := range counts {
		value := uint64(q.Min + step)
		total += value * count
		squares.Add(squares, product(value*value, count))
	}
	v = describe(sum(counts), total, squares)
	v.Counts = slices.Clone(counts)
	if v.Answered > 0 {
		v.Median = float64(q.Min) + float64(stepAt(counts, (v.Answered-1)/2)+stepAt(counts, v.Answered/2))/2
	}
	return total, v
}

// stepAt returns the step of the value at a rank, counted from 0, among all values in increasing order.
func stepAt(counts []uint64, rank uint64) (step int) {
	for step < len(counts)-1 && rank >= counts[step] {
		rank -= counts[step]
		step++
	}
	return step
}

func readNumber(q question.Question, counts []uint64, weight uint64) Values {
	if q.Optional {
		weight = counts[len(counts)-1]
	}
	if q.Variance {
		return describe(weight, counts[0], product(counts[1], 1))
	}
	return describe(weight, counts[0], nil)
}

// describe works out the variance in integers: in floating point, its two terms would cancel.
func describe(answered, total uint64, squares *big.Int) (v Values) {
	if answered == 0 {
		return v
	}
	v.Answered, v.Mean = answered, float64(total)/float64(answered)
	if squares != nil {
		spread := new(big.Int).Mul(squares, product(answered, 1))
		spread.Sub(spread, product(total, total))
		v.Variance, _ = new(big.Rat).SetFrac(spread, product(answered, answered)).Float64()
	}
	return v
}

func product(a, b uint64) *big.Int {
	x := new(big.Int).SetUint64(a)
	return x.Mul(x, new(big.Int).SetUint64(b))
}

func sum(values []uint64) (total uint64) {
	for _, value := range values {
		total += value
	}
	return total
}

// Margin returns the narrowest gap between two options: in a head-to-head contest
// if there is Beats, and otherwise in their totals. There is none with only one option,
// or if victories go in a circle, where the order hangs on their strengths.
func (o Question) Margin() (margin uint64, ok bool) {
	var gaps []uint64
	for a, x := range o.Totals {
		for b, y := range o.Totals[:a] {
			gap := uint64(max(x, y) - min(x, y))
			if o.Beats != nil {
				if o.isOverruled(a, b) || o.isOverruled(b, a) {
					return 0, false
				}
				gap = max(o.Beats[a][b], o.Beats[b][a]) - min(o.Beats[a][b], o.Beats[b][a])
			}
			gaps = append(gaps, gap)
		}
	}
	if gaps == nil {
		return 0, false
	}
	return slices.Min(gaps), true
}

// isOverruled reports whether a beats b, and is not placed above it.
func (o Question) isOverruled(a, b int) bool {
	return o.Places != nil && o.Beats[a][b] > o.Beats[b][a] && o.Places[a] >= o.Places[b]
}
