package devnettest

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// FirstAmendment returns a network's first change of settings, signed by every keeper.
func FirstAmendment(t testing.TB, network *devnet.Network, settings genesis.Settings) *api.Amendment {
	t.Helper()
	return Amendment(t, network, 1, settings)
}

// Amendment is [FirstAmendment] for any number.
func Amendment(t testing.TB, network *devnet.Network, number uint64, settings genesis.Settings) *api.Amendment {
	t.Helper()
	amendment := &api.Amendment{Number: number, Settings: settings.Text()}
	for i, replica := range network.Ledgers {
		keeper, err := keyfile.Read(filepath.Join(network.Dir, replica.Name, "keeper.key"))
		if err != nil {
			t.Fatal(err)
		}
		signature := ed25519.Sign(keeper, records.AmendmentMessage(network.Genesis.ID(), amendment))
		amendment.Signatures = append(amendment.Signatures, &api.Amendment_Signature{Replica: uint32(i + 1), Signature: signature})
	}
	return amendment
}
