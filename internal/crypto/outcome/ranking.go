package outcome

import "github.com/quorumglass/quorumglass/internal/crypto/question"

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
	o.Places = schulze(o.Beats)
	return o
}

// schulze places a above b if the strongest path of victories from a to b is
// stronger than any back. A victory is as strong as its winning votes, and a path as its weakest victory.
func schulze(beats [][]uint64) []int {
	strongest := square(len(beats))
	for a, row := range beats {
		for b, votes := range row {
			if votes > beats[b][a] {
				strongest[a][b] = votes
			}
		}
	}
	for via := range beats {
		for a := range beats {
			for b := range beats {
				strongest[a][b] = max(strongest[a][b], min(strongest[a][via], strongest[via][b]))
			}
		}
	}
	return placesBy(len(beats), func(a, b int) bool { return strongest[a][b] > strongest[b][a] })
}

// placesBy gives each option one more than the number of those above it. above must have no cycle.
func placesBy(options int, above func(a, b int) bool) []int {
	places := make([]int, options)
	for b := range places {
		places[b] = 1
		for a := range places {
			if above(a, b) {
				places[b]++
			}
		}
	}
	return places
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
