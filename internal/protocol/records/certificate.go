package records

import (
	"crypto/sha256"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
)

// Certificate puts a batch and its signatures in the form that the ledger takes.
func Certificate(batch ballot.Batch, signatures []ballot.Signature) *api.Certificate {
	certificate := &api.Certificate{SumDigest: batch.SumDigest[:], PiecesRoot: batch.PiecesRoot[:]}
	for _, entry := range batch.Entries {
		certificate.Entries = append(certificate.Entries, &api.Certificate_Entry{
			Serial:           entry.Serial,
			Group:            entry.Group,
			Weight:           entry.Weight,
			BallotDigest:     entry.Digest[:],
			CiphertextDigest: entry.CiphertextDigest[:],
		})
	}
	for _, s := range signatures {
		certificate.Signatures = append(certificate.Signatures,
			&api.Certificate_Signature{Member: uint32(s.Member), Signature: s.Bytes})
	}
	return certificate
}

// Batch returns the well-formed statement that a certificate makes about a job
// with a key. It looks at no signature.
func Batch(job *api.Job, certificate *api.Certificate) (ballot.Batch, error) {
	jobDigest, keyDigest := job.GetDrawn().GetJobDigest(), job.GetKeyed().GetKeyDigest()
	switch {
	case len(jobDigest) != sha256.Size || len(keyDigest) != sha256.Size:
		return ballot.Batch{}, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no key", job.GetId())
	case len(certificate.GetSumDigest()) != sha256.Size || len(certificate.PiecesRoot) != sha256.Size:
		return ballot.Batch{}, badCertificate("it lacks the digest of its sum or the root of its pieces")
	case len(certificate.Entries) > ballot.MaxBatch:
		return ballot.Batch{}, badCertificate("it has %d ballots; the limit is %d", len(certificate.Entries), ballot.MaxBatch)
	}
	batch := ballot.Batch{
		JobDigest:  bfv.Digest(jobDigest),
		KeyDigest:  bfv.Digest(keyDigest),
		SumDigest:  bfv.Digest(certificate.SumDigest),
		PiecesRoot: bfv.Digest(certificate.PiecesRoot),
		Entries:    make([]ballot.Entry, len(certificate.Entries)),
	}
	for i, entry := range certificate.Entries {
		if len(entry.GetBallotDigest()) != sha256.Size || len(entry.CiphertextDigest) != sha256.Size {
			return ballot.Batch{}, badCertificate("serial %d lacks a digest", entry.GetSerial())
		}
		if entry.Group >= uint32(max(len(job.Spec().GetGroups()), 1)) {
			return ballot.Batch{}, badCertificate("serial %d is in a group that the job does not have", entry.Serial)
		}
		batch.Entries[i] = ballot.Entry{
			Serial:           entry.Serial,
			Group:            entry.Group,
			Weight:           entry.Weight,
			Digest:           bfv.Digest(entry.BallotDigest),
			CiphertextDigest: bfv.Digest(entry.CiphertextDigest),
		}
	}
	return batch, Refusal(batch.Check())
}

// VerifyCertificate is [Batch], and also checks that a threshold of the job's
// members signed. The context is the one that [Network.Job] gave for this job.
func VerifyCertificate(context *bfv.Job, job *api.Job, certificate *api.Certificate) (ballot.Batch, error) {
	batch, err := Batch(job, certificate)
	if err != nil {
		return ballot.Batch{}, err
	}
	if err := batch.VerifyCertificate(context.Members(), context.Params().Threshold, signaturesOf(certificate)); err != nil {
		return ballot.Batch{}, Refusal(err)
	}
	return batch, nil
}

// CertificateClaims is [VerifyCertificate] for a replica, which trusts its own
// record, and verifies the signatures along with others. It returns a claim for each.
func CertificateClaims(job *api.Job, certificate *api.Certificate) ([]signature.Claim, error) {
	batch, err := Batch(job, certificate)
	if err != nil {
		return nil, err
	}
	members := make([]bfv.Member, len(job.Drawn.Committee))
	for i, member := range job.Drawn.Committee {
		members[i].Identity = member.Operator
	}
	claims, err := batch.Claims(members, int(job.Spec().Threshold), signaturesOf(certificate))
	return claims, Refusal(err)
}

func signaturesOf(certificate *api.Certificate) []ballot.Signature {
	signatures := make([]ballot.Signature, len(certificate.Signatures))
	for i, s := range certificate.Signatures {
		signatures[i] = ballot.Signature{Member: int(s.GetMember()), Bytes: s.GetSignature()}
	}
	return signatures
}
