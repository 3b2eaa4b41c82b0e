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
	sum := make([]uint64, size*(1+p.Group.Groups))
	for serial, cast := range p.Acknowledged {
		weight, group := p.Weight(serial), p.GroupOf(serial)
		eachCounter(p.Group.Question, cast.Answer, func(counter, value int) {
			if counter < 0 || counter >= size {
				return
			}
			sum[counter] += weight * uint64(value)
			if p.Group.Groups > 0 && !slices.Contains(withheld, uint32(group)) {
				sum[size*(1+group)+counter] += weight * uint64(value)
			}
		})
	}
	return sum
}

func counterCount(q workload.Question) int {
	switch q.Kind {
	case workload.Score:
		return q.Options * (q.Max + 1)
	case workload.Number:
		return 2 * max(q.Options, 1)
	case workload.Ranking:
		return q.Options * (q.Options - 1) / 2
	}
	return q.Options
}

func eachCounter(q workload.Question, answer []int, add func(counter, value int)) {
	pair := 0
	for option, value := range answer {
		switch q.Kind {
		case workload.Score:
			add(option*(q.Max+1)+value, 1)
		case workload.Number:
			add(2*option, value)
			add(2*option+1, value*value)
		case workload.Budget:
			add(option, value)
		case workload.Quadratic:
			add(option, value+q.MostVotes())
		case workload.Ranking:
			for _, place := range answer[option+1:] {
				if value < place {
					add(pair, 1)
				}
				pair++
			}
		default:
			add(value, 1)
		}
	}
}

// withheld lists the groups below the minimum, and as many of the next smallest as it takes to hide their voters.
func (p *Poll) withheld() (withheld []uint32) {
	if p.Group.Groups == 0 {
		return nil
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
