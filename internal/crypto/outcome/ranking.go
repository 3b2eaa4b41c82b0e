package outcome

import (
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

func readRanking(q question.Question, counts []uint64, weight uint64) (o Question) {
	o.Beats = square(q.Options)
	for a, row := range o.Beats {
		for b := range row {
			switch {
			case a < b || (a > b && q.Ties):
				row[b], counts = counts[0], counts[1:]
			case a > b:
				row[b] = weight - min(weight, o.Beats[b][a])
			}
		}
		o.Totals = append(o.Totals, int64(sum(row)))
	}
	o.Places = count.Schulze(o.Beats)
	return o
}

// Winners lists the options of a ranking that are in first place.
func (o Question) Winners() (winners []int) {
	for option, place := range o.Places {
		if place == 1 {
			winners = append(winners, option)
		}
	}
	return winners
}

func square(n int) [][]uint64 {
	m := make([][]uint64, n)
	for i := range m {
		m[i] = make([]uint64, n)
	}
	return m
}
