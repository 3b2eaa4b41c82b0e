package organiser

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// merge makes each of the organiser's merges in its own column, and then joins spellings.
func (in *Import) merge(r Reading) {
	unplaced, columns := in.withOneReading(r.Regroup), r.Layout.Groups()
	if r.MergesEverywhere {
		unplaced = r.Regroup
	}
	if len(columns) == 0 {
		return
	}
	in.roll = in.Regroup(in.roll, func(voters roll.Roll) roll.Roll {
		moveGroups(r, voters, unplaced)
		moveGroups(r, voters, r.Merges[columns[0]])
		if columns = columns[1:]; r.GroupsAsWritten {
			return voters
		}
		return voters.JoinGroups()
	})
}

// withOneReading leaves out, with a warning, each merge of a group that several columns have.
func (in *Import) withOneReading(merges map[string]string) map[string]string {
	if len(merges) == 0 {
		return nil
	}
	kept, merged, breakdownOf := maps.Clone(merges), slices.Sorted(maps.Keys(merges)), map[int]string{}
	for _, group := range in.Form.Groups(in.roll) {
		i, isMerged := (roll.Voter{Group: group.Name}).GroupIn(merged)
		if !isMerged {
			continue
		}
		if other, isSeen := breakdownOf[int(i)]; isSeen && other != group.Breakdown {
			delete(kept, merged[i])
			in.Warnings = append(in.Warnings, fmt.Sprintf("Both %.100s and %.100s have a group “%.100s”, and its merge does not say which was meant. Undo the merges, and make them again.", other, group.Breakdown, group.Name))
		}
		breakdownOf[int(i)] = group.Breakdown
	}
	return kept
}

// moveGroups takes every spelling of a merged group, since the one that is shown can change as rows are left out.
func moveGroups(r Reading, voters roll.Roll, merges map[string]string) {
	if len(merges) == 0 {
		return
	}
	merged, to := slices.Sorted(maps.Keys(merges)), map[string]string{}
	for _, group := range voters.Groups() {
		if i, ok := (roll.Voter{Group: group.Name}).GroupIn(merged); ok && !r.GroupsAsWritten {
			to[group.Name] = merges[merged[i]]
		}
	}
	maps.Copy(to, merges)
	for i, v := range voters {
		if name, moved := to[v.Group]; moved {
			voters[i].Group = name
		}
	}
}
