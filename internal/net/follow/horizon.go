package follow

import (
	"context"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// A DroppedError says, on the word of Q replicas, that a follower has fallen below the horizon.
type DroppedError struct{ *api.Horizon }

func (e *DroppedError) Error() string {
	return fmt.Sprintf("the ledger has dropped the bundles before event %d", e.Leaf)
}

// checkHorizon returns a [DroppedError] or nil. It is brief, since a liar can bring it about.
func (f *Follower) checkHorizon(ctx context.Context, ledger *ledgerclient.Client) error {
	ctx, cancel := context.WithTimeout(ctx, ledger.Pool.Allow(f.cfg.Patience))
	defer cancel()
	status, err := ledgerclient.Agreed(ctx, ledger, ledger.Status, func(status *api.GetStatusResponse) [2]uint64 {
		return [2]uint64{status.GetHorizon().GetJob(), status.GetHorizon().GetLeaf()}
	})
	if err != nil || status.GetHorizon().GetLeaf() <= f.Read() {
		return nil
	}
	return &DroppedError{status.Horizon}
}
