package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// Forecast is [organising.ForecastWithheld] for a quoted request, whose voters are in a list or are some of a standing roll's crowds.
func Forecast(spec *api.JobSpec, voters roll.Roll, crowds organising.Crowds) ([]organising.Forecast, error) {
	if len(spec.GetUsedBreakdowns()) == 0 {
		return nil, nil
	}
	sizes, cells := map[string]uint32{}, map[uint32]uint32{}
	for _, v := range voters {
		sizes[v.Group]++
	}
	for crowd, size := range roll.Admitted(crowds, spec) {
		sizes[crowd.Group] += uint32(size)
	}
	for group, size := range sizes {
		if _, cell, ok := (roll.Voter{Group: group}).In(spec); ok {
			cells[cell] += size
		}
	}
	return organising.ForecastWithheld(spec, cells)
}

// ForecastTerms has a line for each turnout, which names only the groups that a higher one does not lose.
func ForecastTerms(spec *api.JobSpec, forecasts []organising.Forecast) (terms []Term) {
	var above []organising.WithheldGroup
	for _, f := range forecasts {
		isKept := func(group organising.WithheldGroup) bool { return !slices.Contains(f.Withheld, group) }
		if slices.ContainsFunc(above, isKept) {
			above = nil
		}
		var names []string
		for _, group := range f.Withheld {
			if !slices.Contains(above, group) {
				names = append(names, strings.TrimPrefix(fmt.Sprintf("%s: %s (%d)", group.Breakdown, group.Group, group.Voters), ": "))
			}
		}
		name, text := fmt.Sprintf("Likely withheld if %d%% vote", f.Percent), fmt.Sprintf("%d of %d groups", len(f.Withheld), len(spec.GroupNames()))
		switch {
		case len(f.Withheld) == 0:
			text = "No group"
		case len(above) == 0:
			text += ": " + strings.Join(names, ", ")
		case len(names) == 0:
			text += ": the same"
		default:
			text += ": those, and " + strings.Join(names, ", ")
		}
		if f.Percent == 100 {
			name = "Withheld if all vote"
		}
		terms, above = append(terms, Term{name, text}), f.Withheld
	}
	return terms
}
