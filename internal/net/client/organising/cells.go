package organising

import (
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// CellSeparator stands between a voter's groups, on a roll that has several breakdowns.
const CellSeparator = "|"

// JoinCell writes a voter's group in each breakdown as one text, such as "North | 18-34".
func JoinCell(groups ...string) string { return strings.Join(groups, " "+CellSeparator+" ") }

// SplitCell undoes [JoinCell].
func SplitCell(cell string) []string {
	groups := strings.Split(cell, CellSeparator)
	for i := range groups {
		groups[i] = strings.TrimSpace(groups[i])
	}
	return groups
}

// SetBreakdowns gives a request several, whose groups are those of its voters' cells. One with a single group gets no results of its own.
func SetBreakdowns(spec *api.JobSpec, names, cells []string) {
	for i, name := range names {
		breakdown, seen := &api.Breakdown{Name: name}, map[string]bool{}
		for _, cell := range cells {
			if groups := SplitCell(cell); i < len(groups) && !seen[groups[i]] {
				breakdown.Groups, seen[groups[i]] = append(breakdown.Groups, groups[i]), true
			}
		}
		if spec.Breakdowns = append(spec.Breakdowns, breakdown); len(breakdown.Groups) > 1 {
			spec.UsedBreakdowns = append(spec.UsedBreakdowns, uint32(i))
		}
	}
}

// CellNumber returns what a pass has for a cell of a poll with several breakdowns, if the poll has that cell.
func CellNumber(spec *api.JobSpec, cell string) (number uint32, ok bool) {
	names := SplitCell(cell)
	groups := make([]uint32, len(names))
	for i := range min(len(names), len(spec.GetBreakdowns())) {
		groups[i] = uint32(slices.Index(spec.Breakdowns[i].GetGroups(), names[i])) // none is out of range
	}
	number, err := records.Breakdowns(spec.GetBreakdowns()).Pack(groups)
	return number, err == nil
}
