package organiser

import (
	"context"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/plan"
	"github.com/quorumglass/quorumglass/internal/crypto/sortition"
)

// A Price is what launching takes from the account.
type Price struct {
	Total uint64 `json:"total"`
	// Refundable is the part that comes back if the poll fails.
	Refundable uint64 `json:"refundable"`
}

// price sets a spec's fee, and returns what it costs in all.
func price(_ context.Context, c *client.Client, spec *api.JobSpec) (Price, error) {
	spec.Fee = max(spec.Fee, plan.DefaultFee)
	return Price{Total: spec.Fee + c.Genesis().DrawCharge, Refundable: spec.Fee}, nil
}

// odds says how safe a poll's committee is against a faction with a tenth of the stake.
func odds(spec *api.JobSpec) string {
	n, t := int(spec.GetCommittee()), int(spec.GetThreshold())
	chances, err := sortition.OddsOf(n, t, 0.1)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("The key is split among %d computers drawn by lot, and it takes %d of them to open anything. "+
		"Someone who ran a tenth of the network would have about 1 chance in %.0f of being able to read the votes.", n, t, 1/chances.Captured)
}
