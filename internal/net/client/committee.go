package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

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

// provesOnlySmall reports whether two gateways prove enough operators for the small committee, and too few for the large.
// That settles it where two differ, so that a liar can neither shrink the committee nor ask for one that cannot be drawn.
func (c *Client) provesOnlySmall(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, graveWait)
	defer cancel()
	count, _ := ask(ctx, c, ofTwo(c.provedOperators, func(a, b int) int { return max(a, b) })) // with no answer, none is proved
	return count >= SmallCommittee && count < operatorsForLarge
}

func (c *Client) provedOperators(ctx context.Context, g *gateway) (int, error) {
	const mostListed = 1000
	page, err := g.ledger.ListOperators(ctx, &api.ListOperatorsRequest{Limit: mostListed})
	if err != nil {
		return 0, err
	}
	listed := slices.DeleteFunc(page.Operators, (*api.Operator).GetLeft)
	proved := make([]string, min(len(listed), operatorsForLarge))
	asking, ctx := errgroup.WithContext(ctx)
	for i := range proved {
		asking.Go(func() error {
			response, err := g.ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: listed[i].GetIdentity(), WithProof: true})
			if err != nil {
				return err
			}
			events, err := c.network.Events(response.GetProof())
			if err == nil && (len(events) == 0 || events[0].GetOperator() == nil || events[0].GetOperator().Left) {
				err = errors.New("it lists an operator that the log does not show")
			}
			if err == nil {
				proved[i] = string(events[0].GetOperator().Identity)
			}
			return falseAnswer(err)
		})
	}
	err = asking.Wait()
	slices.Sort(proved)
	return len(slices.Compact(proved)), err
}
