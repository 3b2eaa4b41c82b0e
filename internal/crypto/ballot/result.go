package ballot

import "slices"

// A Result is the outcome of one contest. All its figures are weighted.
type Result struct {
	// Totals holds, for each option, the weight that picked it or the sum of its scores.
	Totals []uint64
	// Blank is the weight that picked nothing. The tally shows it only in a
	// contest of at most one pick; in any other it is zero.
	Blank uint64
	// Scores describes each option of a scored contest, and is otherwise nil.
	Scores []Scores
}

// Scores describes the scores that one option was given.
type Scores struct {
	// Counts holds the weight that gave each score, from 0 to the top.
	Counts []uint64
	// Mean and Median are zero if nobody voted. The median of an even weight
	// lies halfway between the two middle scores.
	Mean, Median float64
}

// Results reads a job's tally. weight is the sum of the counted ballots' weights.
func Results(contests []Contest, counts []uint64, weight uint64) ([]Result, error) {
	parts, err := splitCounters(contests, slices.Clone(counts))
	if err != nil {
		return nil, err
	}
	results := make([]Result, len(contests))
	for i, c := range contests {
		if c.Scored() {
			results[i] = scoredResult(parts[i], c.TopScore)
			continue
		}
		results[i].Totals = slices.Clip(parts[i])
		if picked := sum(parts[i]); c.Min == 0 && c.Max == 1 && picked < weight {
			results[i].Blank = weight - picked
		}
	}
	return results, nil
}

func scoredResult(counts []uint64, topScore int) Result {
	var result Result
	for option := range slices.Chunk(counts, topScore+1) {
		var total uint64
		for score, count := range option {
			total += uint64(score) * count
		}
		scores := Scores{Counts: option}
		if weight := sum(option); weight > 0 {
			scores.Mean = float64(total) / float64(weight)
			scores.Median = float64(scoreAt(option, (weight-1)/2)+scoreAt(option, weight/2)) / 2
		}
		result.Totals = append(result.Totals, total)
		result.Scores = append(result.Scores, scores)
	}
	return result
}

// scoreAt returns the score at a rank, counted from 0, among all scores in increasing order.
func scoreAt(counts []uint64, rank uint64) int {
	score := 0
	for rank >= counts[score] {
		rank -= counts[score]
		score++
	}
	return score
}

func sum(values []uint64) (total uint64) {
	for _, value := range values {
		total += value
	}
	return total
}
