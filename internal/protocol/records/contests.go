package records

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
)

// LatestVersion is that of a poll which the tools of version 3.1 would misread. They refuse it
// by this number. Its passes and its cryptography are those of [Version].
const LatestVersion = 4

// VersionFor returns the version that a request must name.
func VersionFor(spec *api.JobSpec) uint32 {
	hasBase := func(q *api.Question) bool { return q.GetBase() != nil }
	if spec.GetElectorate() != nil || spec.GetPaper() || slices.ContainsFunc(spec.GetQuestions(), hasBase) {
		return LatestVersion
	}
	return Version
}

// checkElectorate takes a spec whose breakdowns are sound.
func checkElectorate(spec *api.JobSpec) error {
	electorate := spec.Electorate
	switch {
	case electorate == nil:
		return nil
	case spec.Roll == 0:
		return invalid("a contest needs a standing roll")
	case electorate.Size < 1 || electorate.Size > spec.MaxVoters:
		return invalid("the contest has %d voters, and must have from 1 to the %d that it has room for", electorate.Size, spec.MaxVoters)
	case len(electorate.Limits) == 0:
		return invalid("a contest must name the groups that it admits")
	}
	return checkLimitsOf(electorate.Limits, spec.Breakdowns)
}

func checkLimitsOf(limits []*api.Electorate_Limit, breakdowns []*api.Breakdown) error {
	for i, limit := range limits {
		if uint64(limit.GetBreakdown()) >= uint64(len(breakdowns)) || (i > 0 && limit.GetBreakdown() <= limits[i-1].GetBreakdown()) {
			return invalid("a contest's limits must be of its roll's breakdowns, in their order")
		}
		groups, breakdown := limit.GetGroups(), breakdowns[limit.GetBreakdown()]
		if len(groups) == 0 || !isRising(groups) || uint64(groups[len(groups)-1]) >= uint64(len(breakdown.GetGroups())) {
			return invalid("a contest must admit some groups of %q, in their order", breakdown.GetName())
		}
	}
	return nil
}

func isRising(list []uint32) bool { return risesBy(list, func(n uint32) uint32 { return n }) }

func risesBy[T any, N uint32 | uint64](list []T, number func(T) N) bool {
	for i := 1; i < len(list); i++ {
		if number(list[i]) <= number(list[i-1]) {
			return false
		}
	}
	return true
}

// InElectorate reports whether a poll admits the passes of a cell of its roll. Only a contest leaves any out.
func InElectorate(spec *api.JobSpec, cell uint32) bool {
	return MeetsLimits(spec.GetElectorate().GetLimits(), spec.GetBreakdowns(), cell)
}

// MeetsLimits is [InElectorate] for limits that are not yet in a request.
func MeetsLimits(limits []*api.Electorate_Limit, breakdowns []*api.Breakdown, cell uint32) bool {
	return len(limits) == 0 || MeetsLimitsOf(limits, Breakdowns(breakdowns), cell)
}

// MeetsLimitsOf is [MeetsLimits] for one who knows only how many groups each breakdown has.
func MeetsLimitsOf(limits []*api.Electorate_Limit, groupCounts disclosure.Breakdowns, cell uint32) bool {
	if len(limits) == 0 {
		return true
	}
	groups, err := groupCounts.Unpack(cell)
	return err == nil && !slices.ContainsFunc(limits, func(limit *api.Electorate_Limit) bool {
		return uint64(limit.GetBreakdown()) >= uint64(len(groups)) || !slices.Contains(limit.GetGroups(), groups[limit.GetBreakdown()])
	})
}

// AllOfContestVoted reports whether a contest has a ballot from each of its voters, and nobody can change theirs. The
// roll may have gained one since the registrar last counted them, so that count must be of its present revision.
func AllOfContestVoted(spec *api.JobSpec, counted *api.ElectorateSet, rollRevision uint64, ballots uint32) bool {
	return spec.GetChanges() == 0 && counted.GetRollRevision() == rollRevision && ballots >= counted.GetSize()
}
