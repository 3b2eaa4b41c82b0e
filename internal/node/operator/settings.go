package operator

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

func (n *node) fetchSettings(ctx context.Context) (evidence.Settings, *api.LogProof, error) {
	response, err := n.ledger.GetSettings(ctx, new(api.GetSettingsRequest))
	if err != nil {
		return evidence.Settings{}, nil, err
	}
	settings, err := n.network.Settings(response.Proof)
	if err != nil {
		return evidence.Settings{}, nil, n.refuseProof("the settings", err)
	}
	return settings, response.Proof, nil
}

// firstStake returns the stake to register with.
func (m *membership) firstStake(ctx context.Context) (uint64, error) {
	if m.config.Stake != 0 {
		return m.config.Stake, nil
	}
	// A proof does not show that settings are the latest.
	return ledgerclient.Agreed(ctx, m.ledger, func(ctx context.Context) (uint64, error) {
		settings, _, err := m.fetchSettings(ctx)
		return settings.MinStake, err
	}, func(stake uint64) uint64 { return stake })
}

// followSettings has the network's settings proved, if a
// replica has hinted at later ones. It must not keep the next replica's hint waiting.
func (m *membership) followSettings(ctx context.Context, hinted uint64, interval time.Duration) {
	m.followingSettings <- struct{}{}
	defer func() { <-m.followingSettings }()
	if hinted <= m.settings {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, interval/4)
	defer cancel()
	settings, proof, err := m.fetchSettings(ctx)
	if err != nil || settings.Number <= m.settings {
		return
	}
	// A reset that loses these gives their number out again, and so must stop this operator.
	if err := m.noteCheckpoint(proof); err != nil {
		return
	}
	m.settings = settings.Number
	m.courier.SetSettings(settings.Settings)
	m.log.Info("the network's settings have changed", "number", settings.Number, "gateways", len(settings.Gateways))
}
