package doctor

import (
	"context"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// handover says whether the leavers of the last one are still needed.
func (e examination) handover(ctx context.Context) []Finding {
	if e.Genesis.Charter().GetCause() != api.Charter_CAUSE_HANDOVER {
		return nil
	}
	present := e.located()
	check := "era " + eras.Name(present.EraID())
	if _, err := handover.Level(ctx, e.Dialer, present); err != nil {
		return []Finding{ill(check, "keep any leaver running until all are level", "%s", strings.ReplaceAll(err.Error(), "\n", "; "))}
	}
	return []Finding{well(check, "every replica and box is level, so leavers may stop")}
}

// located returns the network with each replica where it has been found.
func (e examination) located() *genesis.Genesis {
	present := *e.Genesis
	present.Replicas = slices.Clone(present.Replicas)
	for i := range present.Replicas {
		present.Replicas[i].Address = strings.TrimPrefix(e.ledger.Pool.URL(i), "https://")
	}
	return &present
}
