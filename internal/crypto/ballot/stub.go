package ballot

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// A Stub is a ballot with hashes in place of its ciphertext and its proof. It gives the ballot's
// digest, and shows who signed it. It shares no memory with the ballot, and must not be changed.
type Stub struct {
	Header
	ciphertext, proof bfv.Digest
	// parent is nil at turn 0, and in a stub that is itself a parent: its header binds the turns before.
	parent    *Stub
	signature [ed25519.SignatureSize]byte

	signed transcript.Chain
}

func newStub(h Header, ciphertext, proof bfv.Digest, parent *Stub, signature []byte) Stub {
	s := Stub{Header: h, ciphertext: ciphertext, proof: proof, parent: parent}
	s.signed = h.Credential.format().chain(h.encode(), ciphertext, proof)
	copy(s.signature[:], signature)
	return s
}

// StubOf cuts the stub from a whole ballot. It checks only the encoding.
func StubOf(data []byte) (Stub, error) {
	parts, err := split(data)
	if err != nil {
		return Stub{}, err
	}
	s, _ := parts.hash()
	return s, nil
}

// RowOf returns the row that a whole ballot claims. It checks only the encoding.
func RowOf(data []byte) (Row, error) {
	s, err := StubOf(data)
	if err != nil {
		return Row{}, err
	}
	return s.Row(), nil
}

// Digest is the [Digest] of the stub's ballot.
func (s Stub) Digest() bfv.Digest {
	signatureHash := sha256.Sum256(s.signature[:])
	return digestAfter(s.signed, signatureHash[:])
}

// Row is the row of the stub's ballot.
func (s Stub) Row() Row { return s.row(s.Turn, s.Digest()) }

// Bytes is the stub's encoding.
func (s Stub) Bytes() []byte { return s.around(s.ciphertext[:], s.proof[:]) }

// around encodes the stub around a ciphertext and a proof, or their hashes.
func (s Stub) around(ciphertext, proof []byte) []byte {
	var parent []byte
	if s.parent != nil {
		parent = s.parent.Bytes()
	}
	return slices.Concat(s.encode(), ciphertext, proof, parent, s.signature[:])
}

func (s Stub) signedMessage() []byte {
	state := s.signed.Digest()
	return append(s.Credential.format().signingLabel("ballot-signature"), state[:]...)
}

// tailSize is the size of what follows the proof, or its hash: any parent, and the signature.
func (h Header) tailSize() int {
	if h.Turn == 0 {
		return ed25519.SignatureSize
	}
	return parentSize + ed25519.SignatureSize
}

func (h Header) stubSize() int { return h.Credential.format().headerSize + hashesSize + h.tailSize() }

// parseTail refuses a parent other than the one that the header names. So the digest, which
// takes only the header's word for it, still fixes every byte.
func (h Header) parseTail(tail []byte) (parent *Stub, signature []byte, err error) {
	encoded, signature := cutSignature(tail)
	if len(encoded) == 0 {
		return nil, signature, nil
	}
	header, err := PeekHeader(encoded)
	if err == nil && formatOf(encoded) == formatV3 {
		if s, err := header.parseStub(encoded); err == nil && s.Digest() == h.Parent {
			return &s, signature, nil
		}
	}
	return nil, nil, fmt.Errorf("%w: a change does not carry the parent that it names", ErrMalformed)
}

// parseStub decodes the stub that begins with h, and whose length has been checked.
func (h Header) parseStub(data []byte) (Stub, error) {
	r := reader(data[h.Credential.format().headerSize:])
	var ciphertext, proof bfv.Digest
	r.fill(ciphertext[:], proof[:])
	parent, signature, err := h.parseTail(r)
	if err != nil {
		return Stub{}, err
	}
	return newStub(h, ciphertext, proof, parent, signature), nil
}

// ParseStub decodes the result of [Stub.Bytes]. [Poll.CheckStub] checks it too.
func ParseStub(data []byte) (Stub, error) {
	h, err := PeekHeader(data)
	if err != nil {
		return Stub{}, err
	}
	if len(data) != h.stubSize() {
		return Stub{}, fmt.Errorf("%w: this stub must have %d bytes, not %d", ErrMalformed, h.stubSize(), len(data))
	}
	return h.parseStub(data)
}

// Bare returns a whole ballot's stub and ciphertext: all that it takes to add up a ballot that others have verified.
func Bare(data []byte) ([]byte, error) {
	parts, err := split(data)
	if err != nil {
		return nil, err
	}
	s, _ := parts.hash()
	return slices.Concat(s.Bytes(), parts.Ciphertext), nil
}

// ParseBare decodes the result of [Bare], and checks that the ciphertext is the stub's. The caller
// must compare the stub's row with one that it trusts. It keeps no reference to data.
func ParseBare(params *bfv.Params, data []byte) (Stub, *bfv.Ciphertext, error) {
	at := max(0, len(data)-params.CiphertextSize())
	s, err := ParseStub(data[:at])
	if err != nil {
		return Stub{}, nil, err
	}
	if params.Version.HashCiphertext(data[at:]).Digest() != s.ciphertext {
		return Stub{}, nil, fmt.Errorf("%w: a bare ballot's ciphertext is not its stub's", ErrMalformed)
	}
	ciphertext, err := bfv.ParseCiphertext(params.Profile, params.Slots, data[at:])
	if err != nil {
		return Stub{}, nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return s, ciphertext, nil
}
