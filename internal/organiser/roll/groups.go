package roll

import (
	"cmp"
	"slices"
)

// NoGroup is what a poll calls the group of voters whose row names none.
const NoGroup = "(no group)"

// GroupNames returns the groups for a poll of this roll, or nothing if it has fewer than two.
func (r Roll) GroupNames() (names []string) {
	for _, group := range r.Groups() {
		if name := cmp.Or(group.Name, NoGroup); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(names) < 2 {
		return nil
	}
	return names
}

// SpeltAs returns the voter with their group's name as a poll of these groups has it.
func (v Voter) SpeltAs(names []string) Voter {
	if group, ok := v.GroupIn(names); ok && len(names) > 0 && v.Group != "" {
		v.Group = names[group]
	}
	return v
}

// GroupIn returns the number that the voter's pass has in a poll of these groups, if it has room for them.
func (v Voter) GroupIn(names []string) (group uint32, ok bool) {
	if len(names) == 0 {
		return 0, true
	}
	index := slices.Index(names, cmp.Or(v.Group, NoGroup))
	if index < 0 { // a latecomer's roll may spell it otherwise
		index = slices.IndexFunc(names, func(name string) bool { return groupKey(name) == groupKey(v.Group) })
	}
	return uint32(index), index >= 0
}
