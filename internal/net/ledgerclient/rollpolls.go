package ledgerclient

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

var errUnsignedPolls = api.Refuse(api.Reason_REASON_UNAVAILABLE, "too few replicas have signed which polls the roll has")

// SignedPollsOfRoll returns the answer that Q replicas have signed, with their words, to a question that has a roll and a challenge.
func (c *Client) SignedPollsOfRoll(ctx context.Context, question *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	var mu sync.Mutex
	heard := map[string][]*api.ListJobsResponse_Word{} // by what they sign
	ask := func(ctx context.Context) (records.RollPolls, error) {
		answer, err := c.ListJobs(ctx, question)
		if err != nil {
			return records.RollPolls{}, err
		}
		polls, words := records.RollPolls{Era: c.roster.EraID(c.network), Question: question, Answer: answer}, answer.Words
		if len(words) != 1 || !polls.SignedBy(c.roster, words[0]) || !hedge.PinnedTo(ctx, int(words[0].Replica)-1) {
			return records.RollPolls{}, errUnsignedPolls
		}
		mu.Lock()
		defer mu.Unlock()
		shared := string(polls.Shared())
		heard[shared] = append(heard[shared], &api.ListJobsResponse_Word{Replica: words[0].Replica, TimeMs: words[0].TimeMs, Signature: words[0].Signature})
		return polls, nil
	}
	agreed, err := Agreed(ctx, c, ask, func(polls records.RollPolls) string { return string(polls.Shared()) })
	if err != nil {
		return nil, err
	}
	// Only what is signed is passed on, so that one replica cannot spoil the rest.
	response := &api.ListJobsResponse{CompleteSinceMs: max(question.UnsealedSinceMs, 1)}
	if agreed.IsCutShort() {
		response.CompleteSinceMs = agreed.Answer.CompleteSinceMs
	} else {
		for _, job := range agreed.Answer.Jobs {
			response.Jobs = append(response.Jobs, &api.Job{Id: job.GetId()})
		}
	}
	mu.Lock()
	defer mu.Unlock()
	byReplica := func(a, b *api.ListJobsResponse_Word) int { return cmp.Compare(a.Replica, b.Replica) }
	response.Words = slices.CompactFunc(slices.SortedFunc(slices.Values(heard[string(agreed.Shared())]), byReplica),
		func(a, b *api.ListJobsResponse_Word) bool { return a.Replica == b.Replica })
	return response, nil
}
