package ballot

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

const (
	ballotDigestLabel    = "quorumglass/v1/ballot"
	ballotSignatureLabel = "quorumglass/v1/ballot-signature\n"
)

// A Poll is a job that has its key: all that it takes to make and check
// ballots. Every field must be set. It is safe for concurrent use.
type Poll struct {
	Job       *bfv.Job
	Key       *bfv.Key
	Number    uint64 // the job's number on the ledger, which credentials name
	Registrar ed25519.PublicKey
	MaxVoters uint32 // serials run from 0 to MaxVoters-1
}

// A Ballot is what is left of a ballot once it has been verified. Encoded, a
// ballot is credential ‖ ciphertext ‖ proof ‖ the voter's signature.
type Ballot struct {
	Entry
	Ciphertext *bfv.Ciphertext
}

// MaxSize bounds the encoded ballots of a job.
func MaxSize(params *bfv.Params) int {
	return CredentialSize + params.CiphertextSize() + params.MaxVoteProofSize() + ed25519.SignatureSize
}

// Make encrypts, proves and signs a vote. The opening reveals the vote: keep
// it only for [NewChallenge].
//
// Make does not check the pass; [Poll.CheckCredential] does.
func (p *Poll) Make(pass Pass, vote bfv.Vote) ([]byte, Opening, error) {
	opening := Opening{Vote: slices.Clone(vote)}
	rand.Read(opening.Seed[:])
	ciphertext, proof, err := p.Job.EncryptVote(p.Key, pass.Credential.Bytes(), vote, opening.Seed)
	if err != nil {
		return nil, Opening{}, fmt.Errorf("%w: %w", ErrInvalidAnswer, err)
	}
	return Seal(pass, ciphertext, proof), opening, nil
}

// Seal joins a ciphertext and its proof into a signed ballot.
func Seal(pass Pass, ciphertext, proof []byte) []byte {
	data := slices.Concat(pass.Credential.Bytes(), ciphertext, proof, make([]byte, ed25519.SignatureSize))
	message, _ := hashBallot(data)
	copy(data[len(data)-ed25519.SignatureSize:], ed25519.Sign(pass.privateKey(), message))
	return data
}

// cutSignature returns all of a ballot that its voter signs, and the rest.
func cutSignature(data []byte) (body, signature []byte) {
	at := max(0, len(data)-ed25519.SignatureSize)
	return data[:at], data[at:]
}

// hashBallot reads a ballot once, and returns both the short message that its
// voter signs and its digest, which covers the signature too.
func hashBallot(data []byte) (message []byte, digest bfv.Digest) {
	body, signature := cutSignature(data)
	signatureHash := sha256.Sum256(signature)
	return hashParts(body, signatureHash[:])
}

// hashParts takes the signature by its hash, so that a [Challenge] can show a
// ballot's digest and yet withhold the signature.
func hashParts(body, signatureHash []byte) (message []byte, digest bfv.Digest) {
	state := transcript.New(ballotDigestLabel)
	state.Absorb(body)
	bodyDigest := state.Digest()
	state.Absorb(signatureHash)
	return append([]byte(ballotSignatureLabel), bodyDigest[:]...), state.Digest()
}

// Digest names an encoded ballot in batches and receipts.
func Digest(data []byte) bfv.Digest {
	_, digest := hashBallot(data)
	return digest
}

// Peek returns the credential that a ballot claims, at no cost and with no check.
func Peek(data []byte) (Credential, error) {
	if len(data) < CredentialSize {
		return Credential{}, fmt.Errorf("%w: a ballot of only %d bytes", ErrMalformed, len(data))
	}
	return ParseCredential(data[:CredentialSize])
}

// Parts are the parts of an encoded ballot.
type Parts struct {
	Credential        Credential
	Ciphertext, Proof []byte
	Signature         []byte
}

// Split cuts a ballot into its parts. It checks only the length.
func Split(params *bfv.Params, data []byte) (Parts, error) {
	proofStart, proofEnd := CredentialSize+params.CiphertextSize(), len(data)-ed25519.SignatureSize
	if proofEnd <= proofStart || len(data) > MaxSize(params) {
		return Parts{}, fmt.Errorf("%w: a ballot of this job cannot have %d bytes", ErrMalformed, len(data))
	}
	credential, err := Peek(data)
	return Parts{
		Credential: credential,
		Ciphertext: data[CredentialSize:proofStart:proofStart],
		Proof:      data[proofStart:proofEnd:proofEnd],
		Signature:  data[proofEnd:],
	}, err
}
