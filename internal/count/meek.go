package count

import (
	"fmt"
	"math/big"
	"slices"
)

const meekDecimals, meekUnit = 9, 1_000_000_000

// maxKnownTotals bounds the memory of balances, to some tens of megabytes.
const maxKnownTotals = 1 << 19

// meek is a position in a count by Meek's rule. Each stage is worked out afresh from who is
// elected and who is excluded, so it does not depend on the order in which they were.
type meek struct {
	round
	// margin allows for rounding: totals that differ by no more are level.
	margin *big.Int
	// known has the count's balances by their fates. A search of ties comes to each by many orders of exclusion.
	known map[string]balance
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

func (m meek) counted(stage Stage) meek {
	b, ok := m.known[string(m.fates)]
	if !ok {
		b = m.balanced()
	}
	if !ok && len(m.known)*len(m.fates) < maxKnownTotals {
		m.known[string(m.fates)] = b
	}
	m.totals, m.margin, stage.Quota = b.totals, b.margin, Votes{b.quota, meekDecimals}
	m.finish(stage, sum(b.quota, b.margin))
	return m
}

// A balance is where the votes come to rest, given who is elected and who is excluded.
type balance struct {
	totals        []*big.Int
	quota, margin *big.Int
}

// balanced lowers the share that each elected option keeps until none can fall further.
// Those shares are whole numbers that never rise, so it ends. That can take thousands of passes, which share their numbers.
func (m meek) balanced() balance {
	routes, elected := m.routes(), m.that(won)
	keep := slices.Repeat([]uint64{meekUnit}, len(m.fates))
	b := balance{quota: new(big.Int), margin: product(m.valid, uint64(len(elected)))}
	for range keep {
		b.totals = append(b.totals, new(big.Int))
	}
	one, parts := integer(1), integer(uint64(m.seats+1))
	var all, share, due, rest big.Int
	for isFalling := true; isFalling; {
		distribute(routes, keep, b.totals, &all)
		b.quota.QuoRem(&all, parts, &rest)
		b.quota.Add(b.quota, one)
		isFalling = false
		for _, option := range elected {
			if total := b.totals[option]; total.Cmp(b.quota) > 0 {
				share.QuoRem(due.Mul(b.quota, share.SetUint64(keep[option])), total, &rest)
				lower := share.Uint64() + uint64(rest.Sign()) // rounded up
				isFalling, keep[option] = isFalling || lower < keep[option], lower
			}
		}
	}
	for _, option := range elected {
		if surplus := difference(b.totals[option], b.quota); surplus.Sign() > 0 {
			b.margin.Add(b.margin, surplus)
		}
	}
	return b
}

// A hop takes ballots from the end of an earlier route to one more option.
type hop struct{ from, option int }

// A route is taken by all the ballots that pass through the same elected options, in the same order, to one
// option. There are far fewer routes than ballots. Route 0 is the start, and has no option.
type route struct {
	hop
	weight uint64
	// left is the value that each of its ballots still has at its end.
	left uint64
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

// distribute sets each option's total, and their sum, if each keeps its share of what reaches it.
func distribute(routes []route, keep []uint64, totals []*big.Int, all *big.Int) {
	for _, total := range totals {
		total.SetUint64(0)
	}
	all.SetUint64(0)
	routes[0].left = meekUnit
	var weight, value, votes big.Int
	for i := 1; i < len(routes); i++ {
		r := &routes[i]
		reaching := routes[r.from].left
		kept := (reaching*keep[r.option] + meekUnit - 1) / meekUnit // the product is at most 10^18
		r.left = reaching - kept
		votes.Mul(weight.SetUint64(r.weight), value.SetUint64(kept))
		totals[r.option].Add(totals[r.option], &votes)
		all.Add(all, &votes)
	}
}
