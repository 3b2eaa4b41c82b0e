package organising

import (
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Forecast says which groups would get no result of their own, if some share of the voters took part.
type Forecast struct {
	// Percent is that share. At 100 the forecast is exact. Below, it has the groups that most of a few random draws lose.
	Percent  int             `json:"percent"`
	Withheld []WithheldGroup `json:"withheld"`
}

// A WithheldGroup has no Breakdown if the roll has only one.
type WithheldGroup struct {
	Breakdown string `json:"breakdown,omitempty"`
	Group     string `json:"group"`
	// Voters is how many it has on the roll.
	Voters uint32 `json:"voters"`
}

var forecastPercents = []int{100, 50, 25, 10}

const forecastDraws = 5

// ForecastWithheld puts a roll through the ledger's own rule. It is given a spec with its defaults, and how many voters each cell has.
// It returns nil for a poll with no results by group. web/module/organising/forecast.js makes the very same draws.
//
// The turnout is drawn, and not scaled, since it is the cells that are left with one or two ballots that cost groups their results.
func ForecastWithheld(spec *api.JobSpec, cells map[uint32]uint32) (all []Forecast, _ error) {
	policy, order := records.Policy(spec), slices.Sorted(maps.Keys(cells))
	if len(policy.Uses) == 0 || len(cells) == 0 {
		return nil, nil
	}
	random := uint32(1)
	for _, percent := range forecastPercents {
		lost, draws := map[disclosure.Group]int{}, forecastDraws
		if percent == 100 {
			draws = 1
		}
		for range draws {
			voted, voters := map[uint32]uint32{}, uint32(0)
			for _, cell := range order {
				var some uint32
				for range cells[cell] {
					if random = xorshift(random); int(random%100) < percent {
						some++
					}
				}
				voted[cell], voters = some, voters+some
			}
			plan, err := disclosure.NewPlan(policy, voters, maps.All(voted))
			if err != nil {
				return nil, err
			}
			for _, group := range plan.Withheld() {
				lost[group]++
			}
		}
		maps.DeleteFunc(lost, func(_ disclosure.Group, times int) bool { return 2*times < draws })
		all = append(all, Forecast{percent, describeGroups(spec, cells, lost)})
	}
	return all, nil
}

func xorshift(x uint32) uint32 {
	x ^= x << 13
	x ^= x >> 17
	return x ^ x<<5
}

// describeGroups keeps the poll's order of them, and leaves out any that nobody is in.
func describeGroups(spec *api.JobSpec, cells map[uint32]uint32, chosen map[disclosure.Group]int) []WithheldGroup {
	roll, sizes := records.Breakdowns(spec.Breakdowns), map[disclosure.Group]uint32{}
	for cell, voters := range cells {
		groups, _ := roll.Unpack(cell) // the plan has taken it
		for breakdown, index := range groups {
			sizes[disclosure.Group{Breakdown: uint32(breakdown), Index: index}] += voters
		}
	}
	described := []WithheldGroup{}
	for _, used := range spec.UsedBreakdowns {
		for index, name := range spec.Breakdowns[used].Groups {
			if group := (disclosure.Group{Breakdown: used, Index: uint32(index)}); chosen[group] > 0 && sizes[group] > 0 {
				described = append(described, WithheldGroup{Group: name, Voters: sizes[group]})
				if len(spec.Breakdowns) > 1 {
					described[len(described)-1].Breakdown = spec.Breakdowns[used].Name
				}
			}
		}
	}
	return described
}
