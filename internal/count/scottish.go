package count

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
)

const scottishDecimals, scottishUnit = 5, 100_000

// scottish is a position in a count by the Scottish rule.
type scottish struct {
	round
	quota *big.Int
	// piles has the ballots that each option holds.
	piles [][]parcel
	// ranks orders the options by rising total, and those that are level by the latest stage at which
	// they were not. It is all that the rule's look-back needs of the earlier stages.
	ranks []int
	// trail has the fates at each stage that elected somebody or moved a surplus. With the present fates
	// it fixes every ballot's place and value, whatever the order of the exclusions in between.
	trail string
}

// A parcel is some ballots of one value, with what is left of their rankings.
type parcel struct {
	value   uint64
	ballots []Ballot
}

func startScottish(r round) scottish {
	options := len(r.fates)
	r.totals = slices.Repeat([]*big.Int{integer(0)}, options)
	quota := product(r.valid/uint64(r.seats+1)+1, scottishUnit)
	s := scottish{round: r, quota: quota, piles: make([][]parcel, options), ranks: make([]int, options)}
	s.pass(parcel{scottishUnit, r.ballots})
	return s.finished(Stage{Step: FirstPreferences})
}

func (s scottish) moves() (options []int, isLoss bool) {
	if s.isOver() {
		return nil, false
	}
	byRank := func(a, b int) int { return cmp.Compare(s.ranks[a], s.ranks[b]) }
	levelWith := func(one int, all []int) []int {
		return slices.DeleteFunc(all, func(other int) bool { return byRank(one, other) != 0 })
	}
	if above := where(len(s.fates), func(option int) bool { return s.totals[option].Cmp(s.quota) > 0 }); above != nil {
		return levelWith(slices.MaxFunc(above, byRank), above), false
	}
	continuing := s.that(open)
	return levelWith(slices.MinFunc(continuing, byRank), continuing), true
}

func (s scottish) key() string { return fmt.Sprint(s.trail, string(s.fates), s.ranks) }

func (s scottish) after(option int) scottish {
	pile, total := s.piles[option], s.totals[option]
	s.piles, s.totals = slices.Clone(s.piles), slices.Clone(s.totals)
	s.piles[option] = nil
	if s.fates[option] == open {
		s.fates, s.totals[option] = s.with(option, lost), integer(0)
		for _, p := range pile {
			s.pass(p)
		}
		return s.finished(Stage{Step: Exclusion, Option: option})
	}
	s.totals[option] = s.quota
	for _, p := range pile {
		p.value = divideDown(times(difference(total, s.quota), p.value), total).Uint64()
		s.pass(p)
	}
	return s.finished(Stage{Step: Surplus, Option: option})
}

// pass gives each ballot of a parcel to its next continuing option, if it has one.
func (s *scottish) pass(p parcel) {
	sorted, weights := make([][]Ballot, len(s.fates)), make([]uint64, len(s.fates))
	for _, ballot := range p.ballots {
		if at := s.firstOpen(ballot.Ranking); at >= 0 {
			next := ballot.Ranking[at]
			sorted[next] = append(sorted[next], Ballot{ballot.Weight, ballot.Ranking[at+1:]})
			weights[next] += ballot.Weight
		}
	}
	for option, weight := range weights {
		if weight > 0 {
			// Clipped, since other positions share the pile.
			s.piles[option] = append(slices.Clip(s.piles[option]), parcel{p.value, sorted[option]})
			s.totals[option] = sum(s.totals[option], product(weight, p.value))
		}
	}
}

func (s scottish) finished(stage Stage) scottish {
	stage.Quota = Votes{s.quota, scottishDecimals}
	s.finish(stage, s.quota)
	if stage.Step == Surplus {
		s.trail += fmt.Sprintf("(%d)", stage.Option)
	}
	if stage.Step == Surplus || len(s.stage.Elected) > 0 {
		s.trail += string(s.fates)
	}
	before := slices.Clone(s.ranks)
	for _, option := range s.that(lost) {
		before[option] = -1 // or the key would tell apart the orders in which they went
	}
	s.ranks = make([]int, len(before))
	for rank, level := range tiers(len(before), func(a, b int) int { return cmp.Or(s.totals[a].Cmp(s.totals[b]), before[a]-before[b]) }) {
		for _, option := range level {
			s.ranks[option] = rank
		}
	}
	return s
}
