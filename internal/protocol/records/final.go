package records

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const refusalLabel = "quorumglass/v2/refusal\n"

// A Refused is what replicas sign of a write: that on this network no copy of it was
// made, and none ever will be.
type Refused struct {
	Era, Write [32]byte
	Reason     api.Reason
}

func (r Refused) message() []byte {
	message := slices.Concat([]byte(refusalLabel), r.Era[:], r.Write[:])
	return binary.BigEndian.AppendUint32(message, uint32(r.Reason))
}

// Sign signs as the replica with this number, counted from 1.
func (r Refused) Sign(identity ed25519.PrivateKey, replica int) *api.Refusal_Signature {
	return &api.Refusal_Signature{Replica: uint32(replica), Signature: ed25519.Sign(identity, r.message())}
}

// SignedBy reports whether the replica that a signature names has made it.
func (r Refused) SignedBy(roster genesis.Roster, signed *api.Refusal_Signature) bool {
	return signedByReplica(roster, r.message(), signed)
}

func signedByReplica(roster genesis.Roster, message []byte, signed *api.Refusal_Signature) bool {
	number := signed.GetReplica()
	if number < 1 || number > uint32(len(roster.Replicas)) {
		return false
	}
	return signature.Claim{Key: roster.Replicas[number-1].Key, Message: message, Signature: signed.Signature}.Holds()
}

// IsFinalRefusal reports whether err is a refusal of this write that Q replicas have
// signed. After any other error the write may have been made, or may yet be.
func IsFinalRefusal(network [32]byte, roster genesis.Roster, write *api.SignedWrite, err error) bool {
	refusal, _ := errors.AsType[*api.Refusal](err)
	if refusal == nil || refusal.Reason.Retryable() {
		return false
	}
	return signedByQuorum(roster, Refused{roster.EraID(network), WriteID(write), refusal.Reason}.message(), refusal.Signatures)
}

// signedByQuorum wants Q signatures or more, by rising number, and that all of them hold.
func signedByQuorum(roster genesis.Roster, message []byte, signatures []*api.Refusal_Signature) bool {
	if len(signatures) < max(roster.Signers, 1) {
		return false
	}
	var last uint32
	for _, signed := range signatures {
		if signed.GetReplica() <= last || !signedByReplica(roster, message, signed) {
			return false
		}
		last = signed.Replica
	}
	return true
}
