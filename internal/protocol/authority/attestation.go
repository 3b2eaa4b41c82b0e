package authority

import (
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

const (
	attachmentLabel = "quorumglass/v2/attachment"
	silenceLabel    = "quorumglass/v2/silence"
	spellLabel      = "quorumglass/v2/swamped"
	editionLabel    = "quorumglass/v2/edition"
)

// A Statement is what a replica signs to attest something: a label, a newline and a digest.
// Each covers the id of its era, which in era 0 is the network's.
type Statement []byte

func statementOf(label string, chain transcript.Chain) Statement {
	digest := chain.Digest()
	return append([]byte(label+"\n"), digest[:]...)
}

// Statement returns what a replica says of a write's attachment: "I hold it, it
// verifies for this job, and this is what the state takes from it". For an epoch
// key the job is nil.
//
// The write's id covers the attachment's hash, and with it an anchor's commitment,
// and a share's value and anchor. The rest keeps an attestation from being carried
// to another history, in which a job of the same number is another job.
func (c *Checker) Statement(w *rulespb.Write, job *api.Job) (Statement, error) {
	isShare := w.Write.GetGiveShare() != nil
	needsKey := isShare || w.Write.GetSetAnchor() != nil
	switch {
	case job != nil && job.Drawn == nil:
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no committee yet", job.Id)
	case needsKey && job.GetKeyed() == nil:
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no key yet", job.GetId())
	case isShare && job.GetClosed() == nil:
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no total yet", job.GetId())
	}
	chain := transcript.New(attachmentLabel)
	for _, field := range [][]byte{c.scope.Era[:], w.Id, w.KeyPart, w.SlicesHash, job.GetDrawn().GetJobDigest()} {
		chain.Absorb(field)
	}
	if needsKey {
		// The key's digest does not fix the slices: two dealings can have one key part.
		chain.Absorb(job.Keyed.KeyDigest)
		for _, dealing := range job.Keyed.Dealings {
			chain.Absorb(dealing.Hash)
		}
	}
	if isShare {
		decryption := records.Decryption(job)
		chain.Absorb(decryption[:])
	}
	return statementOf(attachmentLabel, chain), nil
}

// SilenceStatement returns what a replica says of operators that it has not heard.
func (c *Checker) SilenceStatement(silence *rulespb.Silence) Statement {
	chain := transcript.New(silenceLabel)
	chain.Absorb(c.scope.Era[:])
	chain.AbsorbUint(uint64(silence.GetUntilMs()))
	for _, operator := range silence.GetOperators() {
		chain.Absorb(operator)
	}
	return statementOf(silenceLabel, chain)
}

// SpellStatement returns what a replica says of a time in which it was swamped.
func (c *Checker) SpellStatement(spell *rulespb.Spell) Statement {
	chain := transcript.New(spellLabel)
	chain.Absorb(c.scope.Era[:])
	chain.AbsorbUint(uint64(spell.GetSinceMs()))
	chain.AbsorbUint(uint64(spell.GetUntilMs()))
	return statementOf(spellLabel, chain)
}

// EditionStatement returns what a replica says of an edition of the rules: "I can run it".
func (c *Checker) EditionStatement(edition uint32) Statement {
	chain := transcript.New(editionLabel)
	chain.Absorb(c.scope.Era[:])
	chain.AbsorbUint(uint64(edition))
	return statementOf(editionLabel, chain)
}

// Attest signs a statement as the replica with this number, counted from 1.
func Attest(identity ed25519.PrivateKey, replica int, statement Statement) *rulespb.Attestation {
	return &rulespb.Attestation{Replica: uint32(replica), Signature: ed25519.Sign(identity, statement)}
}

// Holds reports whether the replica that an attestation names has signed the statement.
func (c *Checker) Holds(statement Statement, attestation *rulespb.Attestation) bool {
	number := attestation.GetReplica()
	return number >= 1 && number <= uint32(len(c.genesis.Replicas)) && c.claimOf(statement, attestation).Holds()
}

func (c *Checker) claimOf(statement Statement, attestation *rulespb.Attestation) signature.Claim {
	return signature.Claim{Key: c.genesis.Replicas[attestation.Replica-1].Key, Message: statement, Signature: attestation.Signature, Recurs: true}
}
