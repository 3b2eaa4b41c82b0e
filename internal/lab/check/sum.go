package check

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// This file counts votes by the documents' rules, and shares no code with the product.

// sum adds the acknowledged votes by weight: everyone's, and then each group's unless it must be withheld.
func (p *Poll) sum() []uint64 {
	size, withheld := counterCount(p.Group.Question), p.withheld()
	firsts := []int{0} // of each breakdown, among all groups
	for i, groups := range p.Group.GroupCounts() {
		firsts = append(firsts, firsts[i]+groups)
	}
	sum := make([]uint64, size*(1+firsts[len(firsts)-1]))
	for serial, cast := range p.Acknowledged {
		weight, groups := p.Weight(serial), p.GroupsOf(serial)
		eachCounter(p.Group.Question, cast.Answer, func(counter, value int) {
			if counter < 0 || counter >= size {
				return
			}
			sum[counter] += weight * uint64(value)
			for i, group := range groups {
				if group += firsts[i]; !slices.Contains(withheld, uint32(group)) {
					sum[size*(1+group)+counter] += weight * uint64(value)
				}
			}
		})
	}
	return sum
}

// rankings returns the acknowledged ballots of a transferable vote, each as its options from the best.
func (p *Poll) rankings() (rankings [][]int) {
	if p.Group.Question.Kind != workload.STV {
		return nil
	}
	for _, cast := range p.Acknowledged {
		var ranking []int
		for place := 1; slices.Contains(cast.Answer, place); place++ {
			ranking = append(ranking, slices.Index(cast.Answer, place))
		}
		rankings = append(rankings, ranking)
	}
	return rankings
}

func sameRankings(a, b [][]int) bool {
	sorted := func(rankings [][]int) [][]int { return slices.SortedFunc(slices.Values(rankings), slices.Compare) }
	return slices.EqualFunc(sorted(a), sorted(b), slices.Equal)
}

func counterCount(q workload.Question) int {
	switch {
	case q.Kind == workload.STV:
		return 0
	case q.Kind == workload.Score:
		return q.Options * (q.Max + 1)
	case q.Kind == workload.Number:
		return perNumber(q) * max(q.Options, 1)
	case q.Kind == workload.Ranking && q.Ties:
		return q.Options * (q.Options - 1)
	case q.Kind == workload.Ranking:
		return q.Options * (q.Options - 1) / 2
	}
	return q.Options
}

// perNumber counts the value, its square, and if it is optional whether it was given.
func perNumber(q workload.Question) int {
	if q.Optional {
		return 3
	}
	return 2
}

func eachCounter(q workload.Question, answer []int, add func(counter, value int)) {
	if q.Ranks() {
		eachVictory(q, answer, add)
		return
	}
	for option, value := range answer {
		if q.Optional && value == workload.NoAnswer {
			continue
		}
		switch q.Kind {
		case workload.Score:
			add(option*(q.Max+1)+value, 1)
		case workload.Number:
			for i, part := range []int{value, value * value, 1}[:perNumber(q)] {
				add(perNumber(q)*option+i, part)
			}
		case workload.Budget:
			add(option, value)
		case workload.Quadratic:
			add(option, value+q.MostVotes())
		default:
			add(value, 1)
		}
	}
}

func eachVictory(q workload.Question, places []int, add func(counter, value int)) {
	pair := 0
	for a, mine := range places {
		for b, theirs := range places {
			beats := 0
			if mine != workload.NoAnswer && (theirs == workload.NoAnswer || mine < theirs) {
				beats = 1
			}
			switch {
			case q.Kind == workload.Borda:
				add(a, beats)
			case a < b, a > b && q.Ties:
				add(pair, beats)
				pair++
			}
		}
	}
}

// withheld lists the groups below the minimum, and as many of the next smallest as it takes to hide their voters.
func (p *Poll) withheld() (withheld []uint32) {
	if p.Group.Groups == 0 {
		return p.withheldOfBreakdowns()
	}
	ballots, hidden := make([]int, p.Group.Groups), 0
	for serial := range p.Acknowledged {
		ballots[p.GroupOf(serial)]++
	}
	var released []uint32
	for group, n := range ballots {
		if n < p.Group.LeastReleased() {
			withheld, hidden = append(withheld, uint32(group)), hidden+n
		} else {
			released = append(released, uint32(group))
		}
	}
	if hidden > 0 && hidden < p.Group.LeastReleased() && len(released) > 0 {
		withheld = append(withheld, slices.MinFunc(released, func(a, b uint32) int { return cmp.Compare(ballots[a], ballots[b]) }))
	}
	slices.Sort(withheld)
	return withheld
}
