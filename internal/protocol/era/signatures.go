package era

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// maxSignatures leaves room for the keepers of several rosters, who may all sign to reunite their followers.
const maxSignatures = 4 * genesis.MaxReplicas

// ErrUnsigned reports a charter that lacks the word of Q keepers.
var ErrUnsigned = errors.New("the keepers have not signed this charter")

func message(charter *api.Charter) []byte {
	id := genesis.CharterID(charter)
	return append([]byte("quorumglass/v3/charter\n"), id[:]...)
}

// Sign returns a keeper's signature of a charter.
func Sign(charter *api.Charter, keeper ed25519.PrivateKey) *api.Era_Signature {
	return &api.Era_Signature{Keeper: keeper.Public().(ed25519.PublicKey), Signature: ed25519.Sign(keeper, message(charter))}
}

// Signed joins a charter and its signatures, which may be in any order and repeated.
func Signed(charter *api.Charter, signatures ...*api.Era_Signature) *api.Era {
	byKey := func(a, b *api.Era_Signature) int { return bytes.Compare(a.GetKeeper(), b.GetKeeper()) }
	sorted := slices.SortedFunc(slices.Values(signatures), byKey)
	return &api.Era{Charter: charter, Signatures: slices.CompactFunc(sorted, func(a, b *api.Era_Signature) bool { return byKey(a, b) == 0 })}
}

// CheckSigned reports, with nil, that all of a charter's signatures hold, and that Q of them are by a roster's keepers.
func CheckSigned(signed *api.Era, roster genesis.Roster) error {
	if err := checkQuorum(signed, roster); err != nil {
		return err
	}
	if len(signed.Signatures) > maxSignatures {
		return fmt.Errorf("%w: it has over %d signatures", ErrUnsigned, maxSignatures)
	}
	text := message(signed.Charter)
	for i, s := range signed.Signatures {
		if i > 0 && bytes.Compare(signed.Signatures[i-1].GetKeeper(), s.GetKeeper()) >= 0 {
			return fmt.Errorf("%w: its signatures are not by rising key", ErrUnsigned)
		}
		if !(signature.Claim{Key: s.GetKeeper(), Message: text, Signature: s.GetSignature()}).Holds() {
			return fmt.Errorf("%w: the signature in the name of %.8x is forged", ErrUnsigned, s.GetKeeper())
		}
	}
	return nil
}

// checkQuorum only counts the names.
func checkQuorum(signed *api.Era, roster genesis.Roster) error {
	count := 0
	for _, replica := range roster.Replicas {
		if slices.ContainsFunc(signed.GetSignatures(), func(s *api.Era_Signature) bool { return bytes.Equal(s.GetKeeper(), replica.Keeper) }) {
			count++
		}
	}
	if need := max(roster.Signers, 1); count < need {
		return fmt.Errorf("%w: %d of them have, and it takes %d", ErrUnsigned, count, need)
	}
	return nil
}
