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
	silenceLabel = "quorumglass/v2/silence"
	spellLabel   = "quorumglass/v2/swamped"
	editionLabel = "quorumglass/v2/edition"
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
func (c *Checker) Statement(w *rulespb.Write, job *api.Job) (Statement, error) {
	digest, err := records.AttachmentDigest(c.scope.Era, w, job)
	if err != nil {
		return nil, err
	}
	return append([]byte(records.AttachmentLabel+"\n"), digest[:]...), nil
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
