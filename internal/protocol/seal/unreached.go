package seal

import (
	"github.com/quorumglass/quorumglass/api"
)

// Unreached returns the members that signed no batch, and that every release among
// the holds names as out of reach. With no release there are none.
func Unreached(holds []*api.Hold, batchesSigned []uint32) (members []uint32) {
	named, released := ^uint32(0), false
	for _, hold := range holds {
		if release := hold.GetRelease(); release != nil {
			named, released = named&release.Unreached, true
		}
	}
	for i, signed := range batchesSigned {
		if released && signed == 0 && named>>i&1 == 1 {
			members = append(members, uint32(i+1))
		}
	}
	return members
}

// Shortfall says why a poll that was sealed with too few ballots fails: through its
// committee, if that left fewer than a threshold to take them, and else through its voters.
func Shortfall(spec *api.JobSpec, holds []*api.Hold, batchesSigned []uint32) (failure api.Failure, absent []uint32) {
	absent = Unreached(holds, batchesSigned)
	if uint32(len(absent)) > spec.GetCommittee()-spec.GetThreshold() {
		return api.Failure_FAILURE_COMMITTEE_UNREACHABLE, absent
	}
	return api.Failure_FAILURE_TOO_FEW_BALLOTS, nil
}
