package organising

import (
	"math"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A poll counts only so many ballots and so much weight. With more passes than that, whoever votes last is turned away.
// web/module/organising/room.js does the same sums, and web/moduletest holds it to these.

// leastStandingSpare is how many can join even a small roll while one of its polls is open.
const leastStandingSpare = 20

// StandingSpare is [Spare] for a poll of a standing roll. Its places include those of members who have left.
func StandingSpare(members, places uint32) uint32 {
	return min(max(members/10, leastStandingSpare), records.MaxRollSize-places)
}

// WithSpare returns a poll's room for these voters. Each spare one has room for their mean weight.
func (s Size) WithSpare(spare uint32) Size {
	if s.Voters == 0 {
		return Size{spare, uint64(spare)}
	}
	return Size{s.Voters + spare, s.Weight + uint64(math.Ceil(float64(s.Weight)*float64(spare)/float64(s.Voters)))}
}

// Fits reports whether a poll would count the ballots of all these voters.
func (s Size) Fits(spec *api.JobSpec) bool {
	return s.Voters <= spec.GetMaxVoters() && (spec.GetUnweighted() || s.Weight <= spec.GetMaxWeight())
}
