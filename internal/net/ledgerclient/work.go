package ledgerclient

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// SendWork submits a carrier's work until some replica answers, and returns its word on each piece and then each
// result. A first try, numbered 0, begins at the leader. If the log does not bear the answer out, the next try begins elsewhere.
func (c *Client) SendWork(ctx context.Context, request *api.SubmitWorkRequest, try int) ([]api.Reason, error) {
	patience := sealPatience
	if c.Pool.Rush.Load() {
		patience = longestTurn // a late answer most likely stands in a queue, and a second replica would log the work again
	}
	if !hedge.Pinned(ctx) {
		ctx = hedge.Hasten(hedge.Prefer(ctx, uint64(c.fromLeader(ctx, try))), patience)
	}
	response, err := c.intake.work.SubmitWork(ctx, request)
	if writes := len(request.Work.GetPieces()) + len(request.Work.GetPublishes()); err == nil && len(response.Verdicts) != writes {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replica gave %d verdicts on %d writes", len(response.Verdicts), writes)
	}
	return response.GetVerdicts(), err
}
