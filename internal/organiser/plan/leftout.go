package plan

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// An unnamedGroup has members and no contest, in a column by which some contests are limited. That may be meant.
// But a blank or misspelt cell makes such a group too, whose members would lack their seat's vote.
type unnamedGroup struct {
	column, name string
	members      int
	// named are the groups of that column that have a contest.
	named []string
}

func (g unnamedGroup) String() string {
	return fmt.Sprintf("no contest names the %s %q, which has %s", g.column, g.name, display.Count(g.members, "member"))
}

// doubt is empty unless the group looks like a slip.
func (g unnamedGroup) doubt() string {
	if roll.NamesNoGroup(g.name) {
		return fmt.Sprintf("the %s of %s is blank (%q), and no contest names that", g.column, display.Count(g.members, "member"), g.name)
	}
	for _, other := range g.named {
		if roll.MayBeMisspelt(g.name, other) {
			return fmt.Sprintf("%s and may be a slip for %q", g, other)
		}
	}
	return ""
}

func leftOut(requests []election.Request, whole Electorate, columns []string) (groups []unnamedGroup) {
	named := make([][]string, len(whole.Roll.Breakdowns))
	for _, r := range requests {
		for _, limit := range r.Spec.GetElectorate().GetLimits() {
			for _, group := range limit.Groups {
				named[limit.Breakdown] = append(named[limit.Breakdown], whole.Roll.Breakdowns[limit.Breakdown].Groups[group])
			}
		}
	}
	for at, breakdown := range whole.Roll.Breakdowns {
		for group, name := range breakdown.Groups {
			if named[at] == nil || slices.Contains(named[at], name) {
				continue
			}
			only := &api.Electorate{Limits: []*api.Electorate_Limit{{Breakdown: uint32(at), Groups: []uint32{uint32(group)}}}}
			if members := roll.Admitted(whole.Crowds, &api.JobSpec{Breakdowns: whole.Roll.Breakdowns, Electorate: only}).Size().Voters; members > 0 {
				groups = append(groups, unnamedGroup{columns[at], name, int(members), named[at]})
			}
		}
	}
	return groups
}
