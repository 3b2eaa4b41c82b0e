package pollcmd

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

// warnOfSmallGroups names the groups that will be withheld even if all their voters vote.
func warnOfSmallGroups(s *command.Session, spec *api.JobSpec, groups []roll.Group) {
	large := func(g roll.Group) bool { return g.Voters >= int(spec.GetGroupMinimum()) }
	var names []string
	for _, group := range slices.DeleteFunc(groups, large) {
		names = append(names, resultview.GroupLabel(group.Breakdown, cmp.Or(group.Name, roll.NoGroup)))
	}
	if len(names) > 0 {
		s.Warn("groups with fewer than %d voters (--group-minimum) get no results of their own: %s", spec.GetGroupMinimum(), strings.Join(names, ", "))
	}
}

// groupChoices lists the groups that a voter may be in.
func groupChoices(spec *api.JobSpec) string {
	if len(spec.GetBreakdowns()) == 0 {
		return strings.Join(spec.GetGroups(), ", ")
	}
	var choices []string
	for _, breakdown := range spec.Breakdowns {
		choices = append(choices, strings.Join(breakdown.GetGroups(), ", "))
	}
	return strings.Join(choices, "; then | and one of: ")
}
