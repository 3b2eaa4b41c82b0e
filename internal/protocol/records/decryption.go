package records

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

const decryptionLabel = "quorumglass/v2/decryption"

// Decryption names all that a closed job's shares disclose: its total, under its
// key, less the withheld groups. A member gives shares of only one for each job.
//
// The total alone would not do. A blank vote's ciphertext is the same in every
// group, so two histories can have one total and withhold different groups.
func Decryption(job *api.Job) bfv.Digest {
	chain := transcript.New(decryptionLabel)
	chain.Absorb(job.GetKeyed().GetKeyDigest())
	chain.Absorb(job.GetClosed().GetTotalDigest())
	for _, group := range job.GetClosed().GetWithheld() {
		chain.AbsorbUint(uint64(group))
	}
	return chain.Digest()
}
