package gateway

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// followSettings keeps the list of the gateways that this one relays for. It changes
// only on proof, and never goes back.
func (g *gateway) followSettings() {
	for number, try := uint64(0), 0; sleep.For(g.ctx, heartbeat) == nil; try++ {
		if g.settingsHint.Load() <= number {
			continue
		}
		settings, err := g.fetchSettings(try)
		if err == nil && settings.Number > number {
			number = settings.Number
			g.reader.SetNetwork(records.Gateways(settings.Gateways, nil))
			g.log.Info("the network's settings have changed", "number", number, "gateways", len(settings.Gateways))
		}
	}
}

func (g *gateway) fetchSettings(try int) (evidence.Settings, error) {
	ctx, cancel := context.WithTimeout(g.ledger.Elsewhere(g.ctx, try%len(g.genesis.Replicas)), callTimeout)
	defer cancel()
	response, err := g.ledger.GetSettings(ctx, new(api.GetSettingsRequest))
	if err != nil {
		return evidence.Settings{}, err
	}
	return g.network.Settings(response.Proof)
}
