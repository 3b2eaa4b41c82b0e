package client

import (
	"cmp"
	"context"

	"github.com/quorumglass/quorumglass/api"
)

// A fifth of the stake captures 6 seats of 11 in one poll of 86, and 11 of 21 in one of a thousand.
// The large committee needs operators to spare, or the draw would have to take nearly all of them.
const (
	SmallCommittee, LargeCommittee = 11, 21
	operatorsForLarge              = 30
)

// Majority is the default threshold.
func Majority(committee uint32) uint32 { return committee/2 + 1 }

// fillCommittee goes by one gateway's count of the operators that are present. A threshold that
// is given alone is of the small committee, unless it is too large for that.
func fillCommittee(ctx context.Context, g *gateway, spec *api.JobSpec, least uint32) error {
	if spec.Committee == 0 {
		isLarge := spec.Threshold > SmallCommittee
		if spec.Threshold == 0 {
			status, err := g.ledger.GetStatus(ctx, new(api.GetStatusRequest))
			if err != nil {
				return err
			}
			isLarge = int64(status.GetOperators())-int64(status.GetOperatorsAway()) >= operatorsForLarge
		}
		if spec.Committee = max(SmallCommittee, least); isLarge {
			spec.Committee = max(LargeCommittee, least)
		}
	}
	spec.Threshold = cmp.Or(spec.Threshold, Majority(spec.Committee))
	return nil
}
