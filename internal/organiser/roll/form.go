package roll

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Form says what a roll's groups and weights stand for. The zero Form has whole weights, and one breakdown at most.
type Form struct {
	// Breakdowns has their names, if there are several. A voter's Group is then a [Cell].
	Breakdowns []string       `json:"breakdowns,omitempty"`
	Decimals   count.Decimals `json:"weight_decimals,omitempty"`
}

// FormOf returns that of a poll's roll.
func FormOf(spec *api.JobSpec) Form {
	form := Form{Decimals: count.Decimals(spec.GetWeightDecimals())}
	if len(spec.GetBreakdowns()) > 1 {
		for _, breakdown := range spec.Breakdowns {
			form.Breakdowns = append(form.Breakdowns, breakdown.GetName())
		}
	}
	return form
}

// Form returns that of the voters whom [Sheet.Read] gives.
func (s *Sheet) Form(layout Layout) Form {
	form := Form{Decimals: layout.Decimals}
	if columns := layout.Groups(); len(columns) > 1 {
		for _, column := range columns {
			heading := ""
			if layout.Header && len(s.Rows) > 0 && !slices.Contains(form.Breakdowns, s.Rows[0].Cell(column)) {
				heading = s.Rows[0].Cell(column)
			}
			form.Breakdowns = append(form.Breakdowns, cmp.Or(heading, fmt.Sprint("column ", column)))
		}
	}
	return form
}

// Cell is [organising.JoinCell] for groups of which some may be blank.
func Cell(groups ...string) string {
	if len(groups) == 1 {
		return groups[0]
	}
	named := make([]string, len(groups))
	for i, group := range groups {
		named[i] = cmp.Or(group, NoGroup)
	}
	return organising.JoinCell(named...)
}

// Split returns a voter's group in each breakdown. It gives too few or too many for a voter of another form.
func (f Form) Split(v Voter) []string {
	if len(f.Breakdowns) == 0 {
		return []string{v.Group}
	}
	return organising.SplitCell(v.Group)
}

// apart returns, for each breakdown, the roll as it would be with that one alone.
func (f Form) apart(r Roll) []Roll {
	if len(f.Breakdowns) == 0 {
		return []Roll{r}
	}
	rolls := make([]Roll, len(f.Breakdowns))
	for _, v := range r {
		for i, group := range f.Split(v) {
			v.Group = group
			rolls[i] = append(rolls[i], v)
		}
	}
	return rolls
}

// Regroup changes the groups of each breakdown by itself, in their order.
func (f Form) Regroup(r Roll, change func(Roll) Roll) Roll {
	rolls := f.apart(r)
	for i := range rolls {
		rolls[i] = change(rolls[i])
	}
	groups := make([]string, len(rolls))
	for n := range r {
		for i := range rolls {
			groups[i] = rolls[i][n].Group
		}
		rolls[0][n].Group = Cell(groups...)
	}
	return rolls[0]
}

// Groups is [Roll.Groups] for each breakdown in turn.
func (f Form) Groups(r Roll) (groups []Group) {
	for i, one := range f.apart(r) {
		for _, group := range one.Groups() {
			if len(f.Breakdowns) > 0 {
				group.Breakdown = f.Breakdowns[i]
			}
			groups = append(groups, group)
		}
	}
	return groups
}

// Describe gives a request the roll's breakdowns and decimals.
func (f Form) Describe(spec *api.JobSpec, r Roll) {
	spec.WeightDecimals = uint32(f.Decimals)
	if len(f.Breakdowns) == 0 {
		spec.Groups = r.GroupNames()
		return
	}
	cells := make([]string, len(r))
	for i, v := range r {
		cells[i] = v.Group
	}
	organising.SetBreakdowns(spec, f.Breakdowns, cells)
}

// KeepsSpellings reports whether a poll has groups that [Roll.JoinGroups] would have joined.
func KeepsSpellings(spec *api.JobSpec) bool {
	return WouldJoin(spec.GetGroups()) || slices.ContainsFunc(spec.GetBreakdowns(), func(b *api.Breakdown) bool { return WouldJoin(b.GetGroups()) })
}

// In returns the voter with their groups spelt as a poll has them, and the cell for their pass, if the poll has one for them.
func (v Voter) In(spec *api.JobSpec) (spelt Voter, cell uint32, ok bool) {
	if len(spec.GetBreakdowns()) < 2 {
		names := spec.GetGroups()
		if len(spec.GetBreakdowns()) == 1 { // which is in the pass even if this poll gives no results by it
			names = spec.Breakdowns[0].GetGroups()
		}
		cell, ok = v.GroupIn(names)
		return v.SpeltAs(names), cell, ok
	}
	names := organising.SplitCell(v.Group)
	for i := range min(len(names), len(spec.Breakdowns)) {
		names[i] = Voter{Group: names[i]}.SpeltAs(spec.Breakdowns[i].GetGroups()).Group
	}
	v.Group = Cell(names...)
	cell, ok = organising.CellNumber(spec, v.Group)
	return v, cell, ok
}

// IsAdmitted reports whether a voter's groups may vote in a poll of their roll. Only a contest leaves any out.
func (v Voter) IsAdmitted(spec *api.JobSpec) bool {
	if spec.GetElectorate() == nil {
		return true
	}
	_, cell, ok := v.In(spec)
	return ok && records.InElectorate(spec, cell)
}

// Admitted returns the crowds that may vote in a poll of their roll.
func Admitted(all organising.Crowds, spec *api.JobSpec) organising.Crowds {
	admitted := maps.Clone(all)
	maps.DeleteFunc(admitted, func(crowd organising.Crowd, _ int) bool { return !(Voter{Group: crowd.Group}).IsAdmitted(spec) })
	return admitted
}
