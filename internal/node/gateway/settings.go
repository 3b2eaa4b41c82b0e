package gateway

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// settingsEvery is how often the next replica is asked unprompted, since the hint is one replica's word.
const settingsEvery = 30 * time.Second

// followSettings keeps the list of the gateways that this one relays for. It changes
// only on proof, and never goes back.
func (g *gateway) followSettings() {
	var number, try uint64
	for asked := time.Now(); sleep.For(g.ctx, heartbeat) == nil; {
		if g.settingsHint.Load() <= number && time.Since(asked) < settingsEvery {
			continue
		}
		settings, proof, err := g.fetchSettings(try)
		asked, try = time.Now(), try+1
		if err == nil && settings.Number > number {
			g.noteProof(proof) // a reset that loses these gives their number out again
			number = settings.Number
			g.reader.SetNetwork(records.Gateways(settings.Gateways, nil))
			g.log.Info("the network's settings have changed", "number", number, "gateways", len(settings.Gateways))
		}
	}
}

func (g *gateway) fetchSettings(try uint64) (evidence.Settings, *api.LogProof, error) {
	ctx, cancel := context.WithTimeout(hedge.Prefer(g.ctx, try), callTimeout)
	defer cancel()
	response, err := g.ledger.GetSettings(ctx, new(api.GetSettingsRequest))
	if err != nil {
		return evidence.Settings{}, nil, err
	}
	settings, err := g.network.Settings(response.Proof)
	return settings, response.Proof, err
}
