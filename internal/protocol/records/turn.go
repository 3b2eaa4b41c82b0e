package records

import (
	"crypto/ed25519"
	"encoding/binary"
)

const turnLabel = "quorumglass anchor turn v1\n"

// SignTurn signs a member's request for a turn to make its anchor. That changes
// nothing on the ledger, but turns are few, and a stranger must not use them up.
func SignTurn(key ed25519.PrivateKey, network [32]byte, job uint64) []byte {
	return ed25519.Sign(key, turnMessage(network, job))
}

// VerifyTurn reports whether a signature is SignTurn's, by this operator.
func VerifyTurn(operator ed25519.PublicKey, network [32]byte, job uint64, signature []byte) bool {
	return ed25519.Verify(operator, turnMessage(network, job), signature)
}

func turnMessage(network [32]byte, job uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(turnLabel), network[:]...), job)
}
