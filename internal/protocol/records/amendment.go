package records

import (
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// AmendmentMessage returns what a keeper signs.
func AmendmentMessage(network [32]byte, amendment *api.Amendment) []byte {
	return fmt.Appendf(nil, "quorumglass settings v2\n%x\n%d\n%s\n", network, amendment.GetNumber(), amendment.GetSettings())
}

// AmendmentClaims returns an amendment's signatures, ready to be verified, if Q or
// more different keepers are said to have made them.
func AmendmentClaims(network [32]byte, roster genesis.Roster, amendment *api.Amendment) ([]signature.Claim, error) {
	const reason = api.Reason_REASON_BAD_SIGNATURE
	if n := len(amendment.GetSignatures()); n < roster.Signers {
		return nil, api.Refuse(reason, "%d keepers have signed these settings, and it takes %d", n, roster.Signers)
	}
	var claims []signature.Claim
	message, seen := AmendmentMessage(network, amendment), make([]bool, len(roster.Replicas))
	for _, signed := range amendment.GetSignatures() {
		number := signed.GetReplica()
		if number < 1 || number > uint32(len(seen)) || seen[number-1] {
			return nil, api.Refuse(reason, "replica %d does not exist, or its keeper has signed twice", number)
		}
		seen[number-1] = true
		claims = append(claims, signature.Claim{Key: roster.Replicas[number-1].Keeper, Message: message, Signature: signed.Signature})
	}
	return claims, nil
}

// CheckAmendment reports, with nil, that Q keepers have signed an amendment.
func CheckAmendment(network [32]byte, roster genesis.Roster, amendment *api.Amendment) error {
	claims, err := AmendmentClaims(network, roster, amendment)
	for i, claim := range claims {
		if !claim.Holds() {
			return api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "the keeper of replica %d did not sign these settings", amendment.Signatures[i].Replica)
		}
	}
	return err
}
