package count

import (
	"fmt"
	"math/big"
	"slices"
)

const meekDecimals, meekUnit = 9, 1_000_000_000

// meek is a position in a count by Meek's rule. Each stage is worked out afresh from who is
// elected and who is excluded, so it does not depend on the order in which they were.
type meek struct {
	round
	// margin allows for rounding: totals that differ by no more are level.
	margin *big.Int
}

func (m meek) moves() (options []int, isLoss bool) {
	if m.isOver() {
		return nil, false
	}
	if len(m.stage.Elected) > 0 {
		return m.stage.Elected[:1], false // which stands for them all, as their surpluses move together
	}
	continuing := m.that(open)
	lowest := slices.MinFunc(continuing, func(a, b int) int { return m.totals[a].Cmp(m.totals[b]) })
	level := sum(m.totals[lowest], m.margin)
	return slices.DeleteFunc(continuing, func(option int) bool { return m.totals[option].Cmp(level) > 0 }), true
}

func (m meek) key() string { return fmt.Sprint(string(m.fates), len(m.stage.Elected) > 0) }

func (m meek) after(option int) meek {
	if m.fates[option] == won {
		return m.counted(Stage{Step: Surpluses})
	}
	m.fates = m.with(option, lost)
	return m.counted(Stage{Step: Exclusion, Option: option})
}

// counted lowers the share that each elected option keeps until none can fall further.
// Those shares are whole numbers that never rise, so it ends.
func (m meek) counted(stage Stage) meek {
	routes, elected := m.routes(), m.that(won)
	keep := slices.Repeat([]uint64{meekUnit}, len(m.fates))
	var quota *big.Int
	for isFalling := true; isFalling; {
		var all *big.Int
		m.totals, all = distribute(routes, keep)
		quota = sum(divideDown(all, integer(uint64(m.seats+1))), integer(1))
		isFalling, m.margin = false, product(m.valid, uint64(len(elected)))
		for _, option := range elected {
			if total := m.totals[option]; total.Cmp(quota) > 0 {
				lower := divideUp(times(quota, keep[option]), total).Uint64()
				isFalling = isFalling || lower < keep[option]
				keep[option], m.margin = lower, sum(m.margin, difference(total, quota))
			}
		}
	}
	stage.Quota = Votes{quota, meekDecimals}
	m.finish(stage, sum(quota, m.margin))
	return m
}

// A hop takes ballots from the end of an earlier route to one more option.
type hop struct{ from, option int }

// A route is taken by all the ballots that pass through the same elected options, in the same order, to one
// option. There are far fewer routes than ballots. Route 0 is the start, and has no option.
type route struct {
	hop
	weight uint64
}

func (m meek) routes() []route {
	routes, numbers := make([]route, 1), map[hop]int{}
	for _, ballot := range m.ballots {
		at := 0
		for _, option := range ballot.Ranking {
			if m.fates[option] == lost {
				continue
			}
			next := hop{at, option}
			if at = numbers[next]; at == 0 {
				at = len(routes)
				numbers[next], routes = at, append(routes, route{hop: next})
			}
			routes[at].weight += ballot.Weight
			if m.fates[option] == open {
				break
			}
		}
	}
	return routes
}

// distribute returns each option's total, and their sum, if each keeps its share of what reaches it.
func distribute(routes []route, keep []uint64) (totals []*big.Int, all *big.Int) {
	for range keep {
		totals = append(totals, new(big.Int))
	}
	left := append(make([]uint64, 0, len(routes)), meekUnit)
	var weight, value, votes big.Int
	all = new(big.Int)
	for _, r := range routes[1:] {
		kept := (left[r.from]*keep[r.option] + meekUnit - 1) / meekUnit // the product is at most 10^18
		left = append(left, left[r.from]-kept)
		votes.Mul(weight.SetUint64(r.weight), value.SetUint64(kept))
		totals[r.option].Add(totals[r.option], &votes)
		all.Add(all, &votes)
	}
	return totals, all
}
