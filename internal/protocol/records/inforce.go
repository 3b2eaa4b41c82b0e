package records

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const inForceLabel = "quorumglass/v2/settings-in-force\n"

// ChallengeSize is that of the random bytes by which a caller knows an answer to be fresh.
const ChallengeSize = 16

// An InForce is what replicas sign of the settings: that when they were sent a challenge,
// those with this number were the latest. The log can prove only that they once were.
type InForce struct {
	Era       [32]byte
	Number    uint64
	Challenge []byte
}

func (f InForce) message() []byte {
	return slices.Concat([]byte(inForceLabel), f.Era[:], binary.BigEndian.AppendUint64(nil, f.Number), f.Challenge)
}

// Sign signs as the replica with this number, counted from 1.
func (f InForce) Sign(identity ed25519.PrivateKey, replica int) *api.Refusal_Signature {
	return &api.Refusal_Signature{Replica: uint32(replica), Signature: ed25519.Sign(identity, f.message())}
}

// SignedBy reports whether the replica that a signature names has made it.
func (f InForce) SignedBy(roster genesis.Roster, signed *api.Refusal_Signature) bool {
	return signedByReplica(roster, f.message(), signed)
}

// Holds reports whether Q replicas have signed it.
func (f InForce) Holds(roster genesis.Roster, signatures []*api.Refusal_Signature) bool {
	return signedByQuorum(roster, f.message(), signatures)
}
