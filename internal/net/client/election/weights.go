package election

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// The ledger counts a voter number once, but cannot tell whose shares a weight stands for. Nor can the organiser's tools tell
// a buyer from a newcomer. So while a weighted poll is open, weight may be given out, or taken from those who have voted, but not both.
// web/module/organising/weights.js has the same rule, and web/moduletest holds it to this one.

// A Holding is one member's weight in one open poll. Members whose weight has not changed since its launch may be left out.
type Holding struct {
	// Rose says that they have had more than at the launch, or will with this change. So has any newcomer.
	Rose bool `json:"rose"`
	// Before and After are either side of the change. After is 0 for one who has left.
	Before uint64 `json:"before"`
	After  uint64 `json:"after"`
	// Cast is the weight that they are known to have voted with, or could with a link that the change leaves good.
	Cast uint64 `json:"cast"`
}

// A Verdict has indexes of holdings.
type Verdict struct {
	// Twice are those whose weight could vote again. If there are any, the change must be refused.
	Twice []int `json:"twice,omitempty"`
	// Guarded lose weight, and may have voted unseen. The write that ends their links must name the poll in UnlessVotedIn.
	Guarded []int `json:"guarded,omitempty"`
}

// Weigh judges a change of the roll for one weighted poll. It gives the same verdict in whichever order a transfer's steps come.
func Weigh(holdings []Holding) (v Verdict) {
	hasRisen := false
	for i, h := range holdings {
		switch hasRisen = hasRisen || h.Rose; {
		case h.Cast > h.After:
			v.Twice = append(v.Twice, i)
		case h.Cast == 0 && h.After < h.Before:
			v.Guarded = append(v.Guarded, i)
		}
	}
	if !hasRisen {
		return Verdict{}
	}
	return v
}

// WeightsCast returns, by voter number, the weights that a poll has counted so far.
func WeightsCast(ctx context.Context, c *client.Client, poll uint64) (map[uint32]uint64, error) {
	job, err := c.Job(ctx, poll)
	if err != nil {
		return nil, err
	}
	const stall, cosigning = 15 * time.Second, 200 * time.Millisecond
	rows, err := c.Rows(ctx, job, stall)
	// The last rows of an open poll's turnout are listed only once they are cosigned.
	for api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE && sleep.For(ctx, cosigning) == nil {
		rows, err = c.Rows(ctx, job, stall)
	}
	cast := map[uint32]uint64{}
	for _, row := range rows {
		cast[row.Serial] = row.Weight
	}
	return cast, err
}

// WeightsSpent is [WeightsCast] for the constituencies that have closed ahead of the rest of their election.
// Weight that has voted in one of those must not vote in another, and the ledger can no longer guard against that.
func WeightsSpent(ctx context.Context, c *client.Client, unsealed []*api.Job) (map[uint32]uint64, error) {
	all, err := FindUnderWay(ctx, c, unsealed)
	if err != nil {
		return nil, err
	}
	spent := map[uint32]uint64{}
	for _, e := range all {
		for _, contest := range e.Contests {
			job := contest.Job
			if job.Spec().GetElectorate() == nil || job.Spec().Unweighted || isOpen(job, time.Now()) || job.Stage == api.Stage_STAGE_FAILED || contest.Outlived {
				continue
			}
			if _, err := awaitSeal(ctx, c, job.Id); err != nil {
				return nil, err
			}
			cast, err := WeightsCast(ctx, c, job.Id)
			if err != nil {
				return nil, err
			}
			for serial, weight := range cast {
				spent[serial] = max(spent[serial], weight)
			}
		}
	}
	return spent, nil
}
