package organising

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// SmallCommittee is the default where a network has too few operators for any other.
const SmallCommittee = 11

// A tier is a default committee, and how many operators must be present for it. Without some to spare, the draw would take nearly all.
type tier struct {
	seats     uint32
	operators int
}

// A fifth of the stake captures 6 seats of 11 in one poll of 86, and 11 of 21 in one of a thousand.
// The last is only for a long poll, whose members may go for good before its close (journal/long-polls.md).
var small, usual, lasting = tier{SmallCommittee, 0}, tier{21, 30}, tier{31, 45}

// Majority is the default threshold.
func Majority(committee uint32) uint32 { return committee/2 + 1 }

// DefaultCommittees returns the sizes for a poll that names none, of which the first that fits is taken. None is below
// the network's least. A threshold that is given alone is of the small committee, unless it is too large for that.
func DefaultCommittees(spec *api.JobSpec, present int, least uint32) []uint32 {
	switch {
	case spec.Threshold > small.seats:
	case spec.Threshold > 0 || present < usual.operators:
		return []uint32{max(small.seats, least)}
	case present >= lasting.operators && isLong(spec) && least < lasting.seats:
		return []uint32{lasting.seats, max(usual.seats, least)}
	}
	return []uint32{max(usual.seats, least)}
}

// committeesFrom goes by one gateway's count of the operators that are present. A network of a few parties has set its own size.
func committeesFrom(ctx context.Context, g *client.Gateway, spec *api.JobSpec, settings client.Settings) ([]uint32, error) {
	least := uint32(settings.MinCommittee)
	switch {
	case spec.Committee > 0:
		return []uint32{spec.Committee}, nil
	case settings.PartiesOnly:
		return []uint32{max(least, spec.Threshold, 1)}, nil
	case spec.Threshold > 0:
		return DefaultCommittees(spec, 0, least), nil
	}
	status, err := g.Ledger.GetStatus(ctx, new(api.GetStatusRequest))
	return DefaultCommittees(spec, int(status.GetOperators())-int(status.GetOperatorsAway()), least), err
}

// provesNoLarger reports whether two gateways prove enough operators for a default committee, and too few present for the next.
// That settles it where two differ, so that a liar can neither shrink the committee nor ask for one that cannot be drawn.
func (c *Client) provesNoLarger(ctx context.Context, seats uint32) bool {
	own, next := small, usual
	if seats >= usual.seats {
		own, next = usual, lasting
	}
	ctx, cancel := context.WithTimeout(ctx, client.GraveWait)
	defer cancel()
	claimed, err := client.Ask(ctx, c.Client, client.OfTwo(func(ctx context.Context, g *client.Gateway) (operatorLeaves, error) {
		return c.listedOperatorsFrom(ctx, g, next.operators)
	}, operatorLeaves.join))
	if err != nil || claimed.present() < next.operators {
		return err == nil && len(claimed) >= int(own.seats)
	}
	// A leaf may be from before its operator went away, and then the other gateway has a later one.
	latest, err := client.Ask(ctx, c.Client, client.OfTwo(func(ctx context.Context, g *client.Gateway) (operatorLeaves, error) {
		return c.operatorLeavesFrom(ctx, g, slices.Collect(maps.Keys(claimed)))
	}, operatorLeaves.join))
	return err == nil && claimed.join(latest).present() < next.operators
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

// listedOperatorsFrom proves no more than are needed, with those who are present first.
func (c *Client) listedOperatorsFrom(ctx context.Context, g *client.Gateway, needed int) (operatorLeaves, error) {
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
	return c.operatorLeavesFrom(ctx, g, listed[:min(len(listed), needed)])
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
