package bubble

import (
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Amend has every keeper sign new settings, and returns once the ledger has them.
func (n *Network) Amend(number uint64, settings genesis.Settings) {
	amendment := &api.Amendment{Number: number, Settings: settings.Text()}
	for i, replica := range n.Replicas {
		key, err := keyfile.Read(replica.keeperPath())
		n.check(err)
		signature := ed25519.Sign(key, records.AmendmentMessage(n.Genesis.ID(), amendment))
		amendment.Signatures = append(amendment.Signatures, &api.Amendment_Signature{Replica: uint32(i + 1), Signature: signature})
	}
	n.check(n.Client.Amend(n.Context(), amendment))
}
