package restage

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Result is what is compared of "quorumglass results --json".
type Result struct {
	tally
	Groups []tally
}

type tally struct {
	Breakdown, Group string
	Withheld         bool
	Questions        []struct {
		records.Declaration
		Options []struct {
			Option string
			Total  float64
		}
	}
}

// Released is how many groups have results of their own.
func (r *Result) Released() int {
	return len(slices.DeleteFunc(slices.Clone(r.Groups), func(t tally) bool { return t.Withheld }))
}

func units(weight float64) int64 { return int64(math.Round(weight * math.Pow10(weightDecimals))) }

func (r *Result) checkTotals(e *Election) (err error) {
	for _, t := range append([]tally{r.tally}, r.Groups...) {
		if t.Withheld {
			continue
		}
		breakdown := max(0, slices.Index(e.Breakdowns, t.Breakdown)) // a lone one has no name
		voters := slices.DeleteFunc(slices.Clone(e.Voters), func(v Voter) bool { return t.Group != "" && v.Groups[breakdown] != t.Group })
		err = errors.Join(err, t.check(e, voters))
	}
	return err
}

func (t tally) check(e *Election, voters []Voter) error {
	if len(t.Questions) != len(e.Questions) {
		return fmt.Errorf("the group %q has results for %d questions, not %d", t.Group, len(t.Questions), len(e.Questions))
	}
	for i, q := range t.Questions {
		var got []int64
		for _, o := range q.Options {
			got = append(got, units(o.Total))
		}
		want := make([]int64, len(e.Questions[i].Options))
		for _, v := range voters {
			for option, value := range v.Answers[i].Adds {
				want[option] += units(v.Weight) * int64(value)
			}
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("question %d has the totals %v in the group %q, and its answers add up to %v", i+1, got, t.Group, want)
		}
	}
	return nil
}

// Compare holds the first question to a published result: JSON with its winners, by text or by number from 1, and perhaps its quota and stages.
func (r *Result) Compare(published []byte) error {
	var want struct {
		Winners []any
		Quota   json.Number
		Stages  [][]string
	}
	if err := json.Unmarshal(published, &want); err != nil {
		return err
	}
	got := r.Questions[0]
	var winners []string
	for i, o := range got.Options {
		if slices.ContainsFunc(want.Winners, func(winner any) bool { return winner == o.Option || winner == float64(i+1) }) {
			winners = append(winners, o.Option)
		}
	}
	switch slices.Sort(winners); {
	case len(winners) != len(want.Winners) || !slices.Equal(winners, slices.Sorted(slices.Values(got.Winners))):
		return fmt.Errorf("the winners are %q, with %q tied, and the published ones are %v", got.Winners, got.Tied, want.Winners)
	case want.Quota != "" && got.Quota != want.Quota:
		return fmt.Errorf("the quota is %s, and the published one is %s", got.Quota, want.Quota)
	case want.Stages != nil && !slices.EqualFunc(got.Stages, want.Stages, slices.Equal):
		return fmt.Errorf("the stages are %v, and the published ones are %v", got.Stages, want.Stages)
	}
	return nil
}
