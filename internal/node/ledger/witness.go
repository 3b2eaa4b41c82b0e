package ledger

import (
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/witnesses"
)

func (n *node) newPanel(cfg Config) (*witnesses.Panel, error) {
	if cfg.WaiveWitnesses {
		n.log.Warn("the gate will open even on a log that is shorter than a gateway has seen; take this setting out once it has")
	}
	return witnesses.New(witnesses.Config{
		Eras: n.eras, KeysDir: cfg.KeysDir, State: n.state, Waived: cfg.WaiveWitnesses, Log: n.log,
		Open: func() bool { return n.replica.Status().Open }, CatchUp: n.catchUp,
	})
}

// ShowCheckpoint implements [apiconnect.WitnessServiceHandler].
func (n *node) ShowCheckpoint(ctx context.Context, request *api.ShowCheckpointRequest) (*api.ShowCheckpointResponse, error) {
	caller, _ := ctx.Value(callerKey{}).(ed25519.PublicKey)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	return n.panel.Hear(ctx, caller, request)
}
