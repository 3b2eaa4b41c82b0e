package count

import (
	"cmp"
	"slices"
)

// Most gives the seats to the options with the highest totals. Winners come by falling total.
func Most(totals []int64, seats int, lot Lot) Decision { return First(Places(totals), seats, lot) }

// First gives the seats to the options with the first places. Winners come by place.
func First(places []int, seats int, lot Lot) (d Decision) {
	for _, level := range tiers(len(places), func(a, b int) int { return cmp.Compare(places[a], places[b]) }) {
		switch left := seats - len(d.Winners); {
		case left <= 0:
			return d
		case len(level) > left && len(lot) == 0:
			d.Tied = level
			return d
		case len(level) > left:
			level, d.ByLot = lot.sorted(level)[:left], true
		}
		d.Winners = append(d.Winners, level...)
	}
	return d
}

// Places returns each option's place by falling total, from 1. Options that tie share a place.
func Places(totals []int64) []int {
	return placesBy(len(totals), func(a, b int) bool { return totals[a] > totals[b] })
}

// Schulze returns each option's place, from 1, where beats[a][b] is the weight that ranked a above b.
// It places a above b if the strongest path of victories from a to b is stronger than any back.
// A victory is as strong as its winning votes, and a path as its weakest victory.
func Schulze(beats [][]uint64) []int { return placesBy(len(beats), schulzeOrder(beats)) }

// SchulzeSeats fills seats by Schulze's method. Of two options with different places, neither need be above the
// other, so it goes by every order that puts no option before one that is above it. Winners come by place.
func SchulzeSeats(beats [][]uint64, seats int, lot Lot) (d Decision) {
	options, above := len(beats), schulzeOrder(beats)
	places := placesBy(options, above)
	for a, best := range places {
		if worst := options - len(where(options, func(b int) bool { return above(a, b) })); worst <= seats {
			d.Winners = append(d.Winners, a)
		} else if best <= seats {
			d.Tied = append(d.Tied, a)
		}
	}
	if len(lot) > 0 && d.Tied != nil {
		waiting := lot.sorted(d.Tied)
		for d.Tied, d.ByLot = nil, true; len(d.Winners) < seats; {
			next := slices.IndexFunc(waiting, func(b int) bool {
				return !slices.ContainsFunc(waiting, func(a int) bool { return above(a, b) })
			})
			d.Winners = append(d.Winners, waiting[next])
			waiting = slices.Delete(waiting, next, next+1)
		}
	}
	slices.SortStableFunc(d.Winners, func(a, b int) int { return cmp.Compare(places[a], places[b]) })
	return d
}

func schulzeOrder(beats [][]uint64) (above func(a, b int) bool) {
	strongest := make([][]uint64, len(beats))
	for a, row := range beats {
		strongest[a] = make([]uint64, len(beats))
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
	return func(a, b int) bool { return strongest[a][b] > strongest[b][a] }
}

// placesBy gives each option one more than the number of those above it. above must have no cycle.
func placesBy(options int, above func(a, b int) bool) []int {
	places := make([]int, options)
	for b := range places {
		places[b] = 1 + len(where(options, func(a int) bool { return above(a, b) }))
	}
	return places
}
