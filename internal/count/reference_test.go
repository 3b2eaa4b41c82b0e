package count

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// These counts are as plain as can be. They take ballots one by one, and try every way of breaking every tie.

func oneByOne(ballots []Ballot) (papers []Ballot) {
	for _, ballot := range ballots {
		papers = append(papers, slices.Repeat([]Ballot{{1, ballot.Ranking}}, int(ballot.Weight))...)
	}
	return papers
}

func floats(votes []Votes) (numbers []float64) {
	for _, v := range votes {
		number, _ := strconv.ParseFloat(v.String(), 64)
		numbers = append(numbers, number)
	}
	return numbers
}

// A slowCount asks pick to break each tie.
type slowCount struct {
	Election
	pick                func(tied []int) int
	elected, continuing []int
	stages              [][]float64
}

// elect notes a stage, and says whether the count goes on.
func (c *slowCount) elect(totals []float64, quota float64) bool {
	c.stages = append(c.stages, slices.Clone(totals))
	allFit := len(c.elected)+len(c.continuing) <= c.Seats
	for _, o := range slices.Clone(c.continuing) {
		if allFit || totals[o] >= quota {
			c.elected = append(c.elected, o)
			c.drop(o)
		}
	}
	return !allFit && len(c.elected) < c.Seats
}

func (c *slowCount) drop(option int) {
	c.continuing = slices.DeleteFunc(c.continuing, func(o int) bool { return o == option })
}

// lowest returns those with the least of sign × total.
func lowest(among []int, totals []float64, sign float64) []int {
	return slices.DeleteFunc(slices.Clone(among), func(a int) bool {
		return slices.ContainsFunc(among, func(b int) bool { return sign*totals[b] < sign*totals[a]-1e-7 })
	})
}

func (c *slowCount) scottish() {
	papers, totals := oneByOne(c.Ballots), make([]int, c.Options)
	holders, values := make([]int, len(papers)), slices.Repeat([]int{1e5}, len(papers))
	move := func(i int) bool {
		holders[i] = -1
		for _, o := range papers[i].Ranking {
			if slices.Contains(c.continuing, o) {
				holders[i], totals[o] = o, totals[o]+values[i]
				return true
			}
		}
		return false
	}
	quota := (len(where(len(papers), move))/(c.Seats+1) + 1) * 1e5
	for {
		var shown []float64
		for _, total := range totals {
			shown = append(shown, float64(total)/1e5)
		}
		if !c.elect(shown, float64(quota)/1e5) {
			return
		}
		tied, sign := where(c.Options, func(o int) bool { return totals[o] > quota }), -1.0
		if tied == nil {
			tied, sign = c.continuing, 1
		}
		for _, stage := range slices.Backward(c.stages) {
			tied = lowest(tied, stage, sign)
		}
		from := c.pick(tied)
		c.drop(from)
		kept := 0
		if sign < 0 {
			kept = quota
		}
		for _, i := range where(len(papers), func(i int) bool { return holders[i] == from && values[i] > 0 }) {
			values[i] = values[i] * (totals[from] - kept) / totals[from]
			move(i)
		}
		totals[from] = kept
	}
}

func (c *slowCount) meek() {
	for {
		keep, totals, quota := make([]float64, c.Options), make([]float64, c.Options), 0.0
		for _, o := range slices.Concat(c.elected, c.continuing) {
			keep[o] = 1
		}
		for surplus := 1.0; surplus > 1e-11; {
			clear(totals)
			surplus, quota = 0, 0
			for _, ballot := range c.Ballots {
				left := float64(ballot.Weight)
				for _, o := range ballot.Ranking {
					totals[o], left = totals[o]+left*keep[o], left*(1-keep[o])
				}
				quota += (float64(ballot.Weight) - left) / float64(c.Seats+1)
			}
			for _, o := range c.elected {
				surplus, keep[o] = surplus+max(0, totals[o]-quota), min(1, keep[o]*quota/totals[o])
			}
		}
		before := len(c.elected)
		if !c.elect(totals, quota+1e-7) {
			return
		}
		if len(c.elected) == before {
			c.drop(c.pick(lowest(c.continuing, totals, 1)))
		}
	}
}

// everyWay returns the winners of each way to break the ties, and the stages of the way that favours earlier options.
func everyWay(e Election, rule func(*slowCount)) (all verdicts, stages [][]float64) {
	for scripts := [][]int{nil}; len(scripts) > 0; scripts = scripts[1:] {
		var picked []int
		c := &slowCount{Election: e, continuing: where(e.Options, func(o int) bool { return !slices.Contains(e.Withdrawn, o) })}
		slices.Reverse(c.continuing)
		c.pick = func(tied []int) int {
			if len(picked) < len(scripts[0]) {
				tied = []int{scripts[0][len(picked)]}
			}
			for _, other := range tied[1:] {
				scripts = append(scripts, append(slices.Clip(picked), other))
			}
			picked = append(picked, tied[0])
			return tied[0]
		}
		rule(c)
		if all = append(all, c.elected); stages == nil {
			stages = c.stages
		}
	}
	return all, stages
}

func TestBothRulesAgreeWithSlowCounts(t *testing.T) {
	elections := 2000
	if testing.Short() {
		elections = 200
	}
	for rule, slow := range map[Rule]func(*slowCount){Scottish: (*slowCount).scottish, Meek: (*slowCount).meek} {
		random := rand.New(rand.NewPCG(6, 6))
		var harmless, deciding int
		for range elections {
			e := smallElection(random)
			r := counted(t, e, rule, nil)
			all, stages := everyWay(e, slow)
			same(t, fmt.Sprint(rule, e), r.Decision, all.decision(e.Options))
			if r.Tied != nil {
				deciding, stages = deciding+1, stages[:len(r.Stages)]
			} else if len(all) > 1 {
				harmless++
			}
			if !slices.EqualFunc(r.Stages, stages, func(got Stage, want []float64) bool {
				return slices.EqualFunc(floats(got.Totals), want, func(a, b float64) bool { return math.Abs(a-b) < 2e-6 })
			}) {
				t.Fatalf("%s of %v:\n got %v\nwant %v", rule, e, totalsOf(r), stages)
			}
		}
		if min(harmless, deciding) < elections/100 { // or it would say nothing of them
			t.Errorf("%s met only %d harmless ties and %d deciding ones", rule, harmless, deciding)
		}
	}
}
