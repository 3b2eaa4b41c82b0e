package organising

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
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
func fillCommittee(ctx context.Context, g *client.Gateway, spec *api.JobSpec, least uint32) error {
	if spec.Committee == 0 {
		isLarge := spec.Threshold > SmallCommittee
		if spec.Threshold == 0 {
			status, err := g.Ledger.GetStatus(ctx, new(api.GetStatusRequest))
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

// provesOnlySmall reports whether two gateways prove enough operators for the small committee, and too few present for the large.
// That settles it where two differ, so that a liar can neither shrink the committee nor ask for one that cannot be drawn.
func (c *Client) provesOnlySmall(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, client.GraveWait)
	defer cancel()
	claimed, err := client.Ask(ctx, c.Client, client.OfTwo(c.listedOperatorsFrom, operatorLeaves.join))
	if err != nil || claimed.present() < operatorsForLarge {
		return err == nil && len(claimed) >= SmallCommittee
	}
	// A leaf may be from before its operator went away, and then the other gateway has a later one.
	latest, err := client.Ask(ctx, c.Client, client.OfTwo(func(ctx context.Context, g *client.Gateway) (operatorLeaves, error) {
		return c.operatorLeavesFrom(ctx, g, slices.Collect(maps.Keys(claimed)))
	}, operatorLeaves.join))
	return err == nil && claimed.join(latest).present() < operatorsForLarge
}

// operatorLeaves has the latest that is known of each operator, by identity.
type operatorLeaves map[string]operatorLeaf

type operatorLeaf struct {
	index     uint64
	isPresent bool
}

func (a operatorLeaves) join(b operatorLeaves) operatorLeaves {
	joined := maps.Clone(a)
	for identity, leaf := range b {
		if leaf.index >= joined[identity].index {
			joined[identity] = leaf
		}
	}
	return joined
}

func (a operatorLeaves) present() (count int) {
	for _, leaf := range a {
		if leaf.isPresent {
			count++
		}
	}
	return count
}

func isPresent(operator *api.Operator) bool { return !operator.GetLeft() && !operator.GetAway() }

// listedOperatorsFrom proves no more than the large committee needs, with those who are present first.
func (c *Client) listedOperatorsFrom(ctx context.Context, g *client.Gateway) (operatorLeaves, error) {
	const mostListed = 1000
	page, err := g.Ledger.ListOperators(ctx, &api.ListOperatorsRequest{Limit: mostListed})
	if err != nil {
		return nil, err
	}
	var present, away []string
	for _, operator := range page.Operators {
		if isPresent(operator) {
			present = append(present, string(operator.GetIdentity()))
		} else if !operator.GetLeft() {
			away = append(away, string(operator.GetIdentity()))
		}
	}
	listed := append(present, away...)
	return c.operatorLeavesFrom(ctx, g, listed[:min(len(listed), operatorsForLarge)])
}

func (c *Client) operatorLeavesFrom(ctx context.Context, g *client.Gateway, identities []string) (operatorLeaves, error) {
	var mu sync.Mutex
	leaves := operatorLeaves{}
	asking, ctx := errgroup.WithContext(ctx)
	for _, identity := range identities {
		asking.Go(func() error {
			response, err := g.Ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: []byte(identity), WithProof: true})
			if err != nil {
				return err
			}
			events, err := c.Evidence().Events(response.GetProof())
			if err == nil && (len(events) == 0 || events[0].GetOperator() == nil || string(events[0].GetOperator().Identity) != identity) {
				err = errors.New("it lists an operator that the log does not show")
			}
			if err != nil {
				return client.FalseAnswer(err)
			}
			mu.Lock()
			defer mu.Unlock()
			leaves[identity] = operatorLeaf{response.Proof.Leaves[0].GetIndex(), isPresent(events[0].GetOperator())}
			return nil
		})
	}
	return leaves, asking.Wait()
}
