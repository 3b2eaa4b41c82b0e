package ballot

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// A Poll is a job that has its key: all that it takes to make and check
// ballots. Every field but the last must be set. It is safe for concurrent use.
type Poll struct {
	Job       *bfv.Job
	Key       *bfv.Key
	Number    uint64 // the job's number on the ledger, below 2^56
	Registrar ed25519.PublicKey
	// Admits, if set, says which cells of the roll may vote.
	Admits func(cell uint32) bool
}

// A Ballot is what is left of a ballot once it has been verified.
type Ballot struct {
	Entry
	Stub       Stub
	Ciphertext *bfv.Ciphertext
}

// MaxSize bounds the encoded ballots of a job.
func MaxSize(params *bfv.Params) int {
	size := params.CiphertextSize() + params.MaxVoteProofSize() + ed25519.SignatureSize
	switch {
	case params.Version == bfv.V2:
		return size + headerSizeV2
	case params.Changes > 0:
		return size + headerSizeV3 + parentSize
	}
	return size + headerSizeV3
}

// cutSignature returns all of a ballot before its signature, and the rest.
func cutSignature(data []byte) (body, signature []byte) {
	at := max(0, len(data)-ed25519.SignatureSize)
	return data[:at], data[at:]
}

// Digest names an encoded ballot in rows, batches and receipts. Any bytes have one, and no two share it.
func Digest(data []byte) bfv.Digest {
	if s, err := StubOf(data); err == nil {
		return s.Digest()
	}
	body, signature := cutSignature(data)
	signatureHash := sha256.Sum256(signature)
	return digestOf(body, signatureHash[:])
}

// digestOf is [Digest] for a ballot whose signature is known only by its hash.
func digestOf(body, signatureHash []byte) bfv.Digest {
	if formatOf(body) == formatV2 {
		return digestAfter(chainV2(body), signatureHash)
	}
	s, err := StubOf(unsigned(body))
	if err != nil {
		s.signed = transcript.New(formatV3.labels + "malformed-ballot")
		s.signed.Absorb(body)
	}
	return digestAfter(s.signed, signatureHash)
}

// unsigned returns a ballot with zeros for its signature.
func unsigned(body []byte) []byte { return slices.Concat(body, make([]byte, ed25519.SignatureSize)) }

// Parts are the parts of an encoded ballot.
type Parts struct {
	Header
	Ciphertext, Proof []byte
	parent            *Stub
	Signature         []byte
}

// Split cuts a ballot into its parts. It checks only their encoding, and that their lengths are the job's.
func Split(params *bfv.Params, data []byte) (Parts, error) {
	parts, err := split(data)
	if err == nil && (len(parts.Ciphertext) != params.CiphertextSize() || len(data) > MaxSize(params)) {
		return Parts{}, fmt.Errorf("%w: a ballot of this job cannot have %d bytes, with %d of ciphertext", ErrMalformed, len(data), len(parts.Ciphertext))
	}
	return parts, err
}

func split(data []byte) (Parts, error) {
	h, err := PeekHeader(data)
	if err != nil {
		return Parts{}, err
	}
	r := reader(data[h.Credential.format().headerSize:])
	proofSize := len(r) - h.ciphertextSize - h.tailSize()
	if proofSize < 1 {
		return Parts{}, tooShort(data)
	}
	parts := Parts{Header: h, Ciphertext: r.next(h.ciphertextSize), Proof: r.next(proofSize)}
	if parts.parent, parts.Signature, err = h.parseTail(r); err != nil {
		return Parts{}, err
	}
	return parts, nil
}

// hash is the one reading of a ballot's large parts.
func (p Parts) hash() (Stub, bfv.HashedCiphertext) {
	hashed := p.Credential.Version().HashCiphertext(p.Ciphertext)
	return newStub(p.Header, hashed.Digest(), sha256.Sum256(p.Proof), p.parent, p.Signature), hashed
}
