package election

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

var errExtended = api.Refuse(api.Reason_REASON_TOO_EARLY, "a poll that seemed closed has been extended, so the roll was not changed; try again")

// AwaitSeals comes before a change that ends links or gives out weight, and is given the roll's unsealed polls that have closed. Until
// one is sealed, a ballot that came in time may be on its way, and the ledger would refuse it as Revoked.
//
// One may turn out to have been extended. Unless the change also allows for it as open, its plan is then void: see [Replanning].
func AwaitSeals(ctx context.Context, c *client.Client, closed, open []uint64) error {
	for _, id := range closed {
		isExtended, err := awaitSeal(ctx, c, id)
		if err != nil {
			return err
		}
		if isExtended && !slices.Contains(open, id) {
			return errExtended
		}
	}
	return nil
}

// Replanning makes a change, and begins it again if [AwaitSeals] has voided its plan.
func Replanning(change func() error) error {
	if err := change(); !errors.Is(err, errExtended) {
		return err
	}
	return change()
}

func awaitSeal(ctx context.Context, c *client.Client, id uint64) (isExtended bool, _ error) {
	for job, err := range c.Follow(ctx, id) {
		if api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
			return false, nil
		}
		if err != nil {
			break
		}
		if isExtended = isOpen(job, time.Now()); isExtended || job.GetStage() != api.Stage_STAGE_VOTING {
			return isExtended, nil
		}
	}
	return false, api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d has closed, and is still counting ballots that came in time, so the roll was not changed; try again in a minute", id)
}
