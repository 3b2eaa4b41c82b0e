package records

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// MaxGroups is more groups than any poll's ballots have room for.
const MaxGroups = 256

func checkGroups(spec *api.JobSpec) error {
	switch {
	case len(spec.Groups) > MaxGroups:
		return invalid("the poll has %d groups, and a ballot holds fewer than %d", len(spec.Groups), MaxGroups)
	case len(spec.Groups) == 0 && spec.GroupMinimum != 0:
		return invalid("the poll has a group minimum, and no groups")
	case len(spec.Groups) > 0 && spec.GroupMinimum < 2:
		return invalid("the group minimum must be at least 2, or a group's result could be one voter's ballot")
	}
	for i, name := range spec.Groups {
		if name == "" || slices.Contains(spec.Groups[:i], name) {
			return invalid("group %d needs a name of its own", i+1)
		}
	}
	return nil
}

// Withheld returns the groups whose counts are never decrypted, by rising index.
//
// Those are the groups with fewer ballots than the minimum. But everyone's counts
// less the other groups' are the sum of the withheld ones. So if these hold some
// ballots, and fewer than the minimum, the next smallest group joins them.
func Withheld(spec *api.JobSpec, turnout *api.Turnout) (withheld []uint32) {
	ballots, bySize := make([]uint32, len(spec.GetGroups())), make([]uint32, len(spec.GetGroups()))
	copy(ballots, turnout.GetGroups())
	for group := range bySize {
		bySize[group] = uint32(group)
	}
	slices.SortStableFunc(bySize, func(a, b uint32) int { return cmp.Compare(ballots[a], ballots[b]) })

	minimum, hidden := uint64(spec.GetGroupMinimum()), uint64(0)
	for _, group := range bySize {
		size := uint64(ballots[group])
		if size >= minimum && (hidden == 0 || hidden >= minimum) {
			break
		}
		withheld, hidden = append(withheld, group), hidden+size
	}
	slices.Sort(withheld)
	return withheld
}
