package ballot

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

const (
	ballotDigestLabel    = "quorumglass/v2/ballot"
	ballotSignatureLabel = "quorumglass/v2/ballot-signature\n"

	// A header is the credential and the ciphertext's length, with which a ballot can be hashed without its job.
	headerSize = CredentialSize + 2
)

// A Poll is a job that has its key: all that it takes to make and check
// ballots. Every field must be set. It is safe for concurrent use.
type Poll struct {
	Job       *bfv.Job
	Key       *bfv.Key
	Number    uint64 // the job's number on the ledger, which credentials name
	Registrar ed25519.PublicKey
}

// A Ballot is what is left of a ballot once it has been verified. Encoded, a
// ballot is header ‖ ciphertext ‖ proof ‖ the voter's signature.
type Ballot struct {
	Entry
	Ciphertext *bfv.Ciphertext
}

// MaxSize bounds the encoded ballots of a job.
func MaxSize(params *bfv.Params) int {
	return headerSize + params.CiphertextSize() + params.MaxVoteProofSize() + ed25519.SignatureSize
}

// Make encrypts, proves and signs one answer for each question. The opening
// reveals them: keep it only for [NewChallenge].
//
// Make does not check the pass; [Poll.CheckCredential] does.
func (p *Poll) Make(pass Pass, answers []question.Answer) ([]byte, Opening, error) {
	var opening Opening
	rand.Read(opening.Seed[:])
	for _, answer := range answers {
		opening.Answers = append(opening.Answers, append(question.Answer{}, answer...))
	}
	ciphertext, proof, err := p.Job.EncryptVote(p.Key, pass.AsVoter(), answers, opening.Seed)
	if err != nil {
		return nil, Opening{}, err
	}
	return Seal(pass, ciphertext, proof), opening, nil
}

// Seal joins a ciphertext and its proof into a signed ballot.
func Seal(pass Pass, ciphertext, proof []byte) []byte {
	header := binary.LittleEndian.AppendUint16(pass.Credential.Bytes(), uint16(len(ciphertext)))
	data := slices.Concat(header, ciphertext, proof, make([]byte, ed25519.SignatureSize))
	copy(data[len(data)-ed25519.SignatureSize:], ed25519.Sign(pass.privateKey(), hashBallot(data).signed))
	return data
}

// cutSignature returns all of a ballot that its voter signs, and the rest.
func cutSignature(data []byte) (body, signature []byte) {
	at := max(0, len(data)-ed25519.SignatureSize)
	return data[:at], data[at:]
}

// cutBody cuts up what a voter signs. If that is too short, so are its parts.
func cutBody(body []byte) (header, ciphertext, proof []byte) {
	if len(body) < headerSize {
		return body, nil, nil
	}
	end := min(len(body), headerSize+int(binary.LittleEndian.Uint16(body[CredentialSize:])))
	return body[:headerSize:headerSize], body[headerSize:end:end], body[end:len(body):len(body)]
}

// hashes are all that is taken from one reading of a ballot.
type hashes struct {
	signed     []byte // the short message that the voter signs
	ballot     bfv.Digest
	ciphertext bfv.Digest
}

func hashBallot(data []byte) hashes {
	body, signature := cutSignature(data)
	signatureHash := sha256.Sum256(signature)
	return hashParts(body, signatureHash[:])
}

// hashParts takes each large or secret part by its hash. So a [Challenge] can
// withhold the signature, and a ballot's digest fixes its ciphertext's.
func hashParts(body, signatureHash []byte) (h hashes) {
	header, ciphertext, proof := cutBody(body)
	h.ciphertext = bfv.CiphertextDigest(ciphertext)
	proofHash := sha256.Sum256(proof)

	state := transcript.New(ballotDigestLabel)
	state.Absorb(header)
	state.Absorb(h.ciphertext[:])
	state.Absorb(proofHash[:])
	signed := state.Digest()
	state.Absorb(signatureHash)
	h.signed, h.ballot = append([]byte(ballotSignatureLabel), signed[:]...), state.Digest()
	return h
}

// Digest names an encoded ballot in batches and receipts.
func Digest(data []byte) bfv.Digest { return hashBallot(data).ballot }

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

// Split cuts a ballot into its parts. It checks only their lengths.
func Split(params *bfv.Params, data []byte) (Parts, error) {
	body, signature := cutSignature(data)
	_, ciphertext, proof := cutBody(body)
	if len(ciphertext) != params.CiphertextSize() || len(proof) == 0 || len(data) > MaxSize(params) {
		return Parts{}, fmt.Errorf("%w: a ballot of this job cannot have %d bytes, with %d of ciphertext", ErrMalformed, len(data), len(ciphertext))
	}
	credential, err := Peek(data)
	return Parts{Credential: credential, Ciphertext: ciphertext, Proof: proof, Signature: signature}, err
}
