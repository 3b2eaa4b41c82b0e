package election

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// AwaitSeals comes before a change that ends links or gives out weight, and is given the roll's unsealed polls that have closed. Until
// one is sealed, a ballot that came in time may be on its way, and the ledger would refuse it as Revoked.
func AwaitSeals(ctx context.Context, c *client.Client, closed []uint64) error {
	for _, id := range closed {
		if !awaitSeal(ctx, c, id) {
			return api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d has closed, and is still counting ballots that came in time, so the roll was not changed; try again in a minute", id)
		}
	}
	return nil
}

// awaitSeal also returns true if the poll turns out to have been extended.
func awaitSeal(ctx context.Context, c *client.Client, id uint64) bool {
	for job, err := range c.Follow(ctx, id) {
		if err != nil {
			return api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND
		}
		if job.GetStage() != api.Stage_STAGE_VOTING || isOpen(job, time.Now()) {
			return true
		}
	}
	return false
}
