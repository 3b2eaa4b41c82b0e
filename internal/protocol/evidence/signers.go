package evidence

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A Signer is a member that vouched for batches of ballots: that it verified
// them, that it keeps them, and that they add up to each batch's sum.
type Signer struct {
	Member   uint32      `json:"member"`
	Operator genesis.Hex `json:"operator"`
	Batches  uint32      `json:"batches"`
}

// Signers lists the members that have signed, given each one's number of batches
// in the order of the job's committee.
func Signers(job *api.Job, batches []uint32) []Signer {
	signers := []Signer{}
	for i, member := range job.GetDrawn().GetCommittee() {
		if i < len(batches) && batches[i] > 0 {
			signers = append(signers, Signer{Member: uint32(i + 1), Operator: member.GetOperator(), Batches: batches[i]})
		}
	}
	return signers
}

// What a check of a result takes on trust if it reads no ballots and no dealings.
const (
	TrustedBallots = "that the ballots exist, are valid and add up to the total that was decrypted"
	TrustedKey     = "that the poll's key is the sum of valid dealings"
)

// TrustedCounts is what it takes on trust as well, once the proofs have been deleted.
const TrustedCounts = "that these figures are the decryption of that total: the proofs have outlived the network's retention, and only an archive has them"

// TrustedWaived takes its place for a reader who has asked to do without them.
const TrustedWaived = "that these figures are the decryption of that total: they were read without their proofs, on request"
