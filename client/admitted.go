package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// admitted has, by place, the weights for which a standing roll's open polls are known to have room. It never changes.
type admitted struct {
	// weights has the least that any of those polls was told of, and heaviest the most.
	weights, heaviest []uint64
	// untilMs is the latest that those polls can close.
	untilMs int64
}

// with adds a poll that has room for a list. The receiver may be nil, here and below.
func (a *admitted) with(list []Voter, spec *api.JobSpec) *admitted {
	if spec.Unweighted {
		return a
	}
	next := &admitted{weights: make([]uint64, len(list))}
	for place, voter := range list {
		next.weights[place] = voter.weight(spec)
	}
	next.heaviest = slices.Clone(next.weights)
	if _, next.untilMs = spec.CloseRange(); a.holds() {
		next.untilMs = max(next.untilMs, a.untilMs)
		for place := range min(len(list), len(a.weights)) {
			next.weights[place] = min(next.weights[place], a.weights[place])
			next.heaviest[place] = max(next.heaviest[place], a.heaviest[place])
		}
	}
	return next
}

func (a *admitted) holds() bool { return a != nil && time.Now().UnixMilli() < a.untilMs }

// atLeast gives members back the weight that they have lost, since they may have voted with it.
func (a *admitted) atLeast(list []Voter) []Voter {
	if !a.holds() {
		return list
	}
	list = slices.Clone(list)
	for place := range min(len(list), len(a.weights)) {
		list[place].Weight = max(list[place].Weight, a.heaviest[place])
	}
	return list
}

func (a *admitted) check(place uint32, weight uint64) error {
	if a.holds() && int(place) < len(a.weights) && weight > a.weights[place] {
		return fmt.Errorf("a poll that may be open was made for a weight of %d at place %d, and more could shut others out: give Enlarge the new list first", a.weights[place], place)
	}
	return nil
}

// forgetClosed drops what was admitted once no poll is open. It needs the book's turn.
func (r *StandingRoll) forgetClosed(ctx context.Context) error {
	if !r.book.admitted.Load().holds() {
		return nil
	}
	_, err := r.unsealedPolls(ctx)
	return err
}
