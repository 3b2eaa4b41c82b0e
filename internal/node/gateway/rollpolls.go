package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// recentGuess is how far back a voter's question about a roll's polls usually reaches. It allows for a wait through an outage.
const recentGuess = 5 * time.Minute

// mixedWait is how long the others have to agree, once a replica has answered as version 3.1 does.
const mixedWait = 500 * time.Millisecond

// passPollsOfRoll agrees on which polls a roll has had, since a vote may land in the wrong one if another is left out.
// While too many replicas run version 3.1, which ignores the roll, the answer is empty and claims nothing.
func (g *gateway) passPollsOfRoll(ctx context.Context, request *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mixed atomic.Bool
	ask := func(ctx context.Context, request *api.ListJobsRequest) (*api.ListJobsResponse, error) {
		list, err := g.relayed.ListJobs(ctx, request)
		if err != nil || list.CompleteSinceMs != 0 {
			return list, err
		}
		if !mixed.Swap(true) {
			time.AfterFunc(mixedWait, cancel)
		}
		return new(api.ListJobsResponse), nil
	}
	question := &api.ListJobsRequest{Roll: request.Roll, UnsealedSinceMs: request.UnsealedSinceMs, Brief: true, Limit: 1}
	key := func(list *api.ListJobsResponse) string {
		if list.CompleteSinceMs > max(request.UnsealedSinceMs, 1) {
			return "cut short" // each stops where its effort ran out
		}
		var ids []uint64
		for _, job := range list.Jobs {
			ids = append(ids, job.Id)
		}
		return fmt.Sprint(list.CompleteSinceMs, ids)
	}
	list, err := g.listPolls(ctx, question, func() (*api.ListJobsResponse, error) { return passAgreed(ctx, g, ask, question, key) })
	if err != nil && mixed.Load() {
		return new(api.ListJobsResponse), nil
	}
	return list, err
}

// passSignedPollsOfRoll is for a voter who has no second gateway.
func (g *gateway) passSignedPollsOfRoll(ctx context.Context, request *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	question := &api.ListJobsRequest{Roll: request.Roll, UnsealedSinceMs: request.UnsealedSinceMs, Challenge: request.Challenge, Cell: request.Cell, Brief: true, Limit: 1}
	return g.listPolls(ctx, question, func() (*api.ListJobsResponse, error) {
		return untilAgreed(ctx, g, func(ctx context.Context) (*api.ListJobsResponse, error) {
			return g.relayed.SignedPollsOfRoll(ctx, question)
		})
	})
}

// listPolls takes a turn only for a question that has the replicas look far back. Each voter of a crowd asks
// one that does not, and waits for keepers who may be far off. So memory and the rate bound those, and not a number of turns.
func (g *gateway) listPolls(ctx context.Context, question *api.ListJobsRequest, list func() (*api.ListJobsResponse, error)) (*api.ListJobsResponse, error) {
	if question.UnsealedSinceMs >= g.ledger.Now().Add(-recentGuess).UnixMilli() {
		return list()
	}
	return inTurn(ctx, list)
}
