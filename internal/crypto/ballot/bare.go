package ballot

import (
	"crypto/sha256"
	"fmt"
)

// cutBare decodes a bare ballot by its own header, for one who does not know its poll.
func cutBare(data []byte) (s Stub, ciphertext []byte, err error) {
	h, err := PeekHeader(data)
	if err != nil {
		return Stub{}, nil, err
	}
	at := h.stubSize()
	if want := at + int(h.ciphertextSize); len(data) != want {
		return Stub{}, nil, fmt.Errorf("%w: this bare ballot must have %d bytes, not %d", ErrMalformed, want, len(data))
	}
	s, err = h.parseStub(data[:at])
	return s, data[at:], err
}

// RowOfBare returns the row that a bare ballot claims, having checked that its ciphertext is its stub's.
func RowOfBare(data []byte) (Row, error) {
	s, err := checkBare(data)
	if err != nil {
		return Row{}, err
	}
	return s.Row(), nil
}

// CiphertextOfBare returns that part of a bare ballot, or nil if it is none. It hashes nothing.
func CiphertextOfBare(data []byte) []byte {
	h, err := PeekHeader(data)
	if err != nil || len(data) != h.stubSize()+h.ciphertextSize {
		return nil
	}
	return data[h.stubSize():]
}

func checkBare(data []byte) (Stub, error) {
	s, ciphertext, err := cutBare(data)
	if err == nil && formatOf(data).version.HashCiphertext(ciphertext).Digest() != s.ciphertext {
		err = fmt.Errorf("%w: a bare ballot's ciphertext is not its stub's", ErrMalformed)
	}
	return s, err
}

// Whole puts a proof back into a bare ballot. It hashes nothing.
func Whole(bare, proof []byte) ([]byte, error) {
	s, ciphertext, err := cutBare(bare)
	if err != nil {
		return nil, err
	}
	return s.around(ciphertext, proof), nil
}

// Pieces returns the two halves of the bare ballot, and the proof. It hashes nothing, and copies only the stub.
func (s *Signed) Pieces() (stub, ciphertext, proof []byte) {
	return s.Stub.Bytes(), s.Ciphertext, s.proof
}

// Pieces is [Signed.Pieces] for any whole ballot. It checks only the encoding.
func Pieces(data []byte) (stub, ciphertext, proof []byte, err error) {
	parts, err := split(data)
	if err != nil {
		return nil, nil, nil, err
	}
	s, _ := parts.hash()
	return s.Bytes(), parts.Ciphertext, parts.Proof, nil
}

// LeadingBare returns the stub and the size of the bare ballot that data begins with, or a size of 0.
// It is for searching damaged files, and so turns most other bytes down quickly.
func LeadingBare(data []byte) (Stub, int) {
	if len(data) <= versionAt || [versionAt]byte(data) == [versionAt]byte{} || (formatOf(data) == formatV2 && data[versionAt] != 0) {
		return Stub{}, 0
	}
	h, err := PeekHeader(data)
	size := h.stubSize() + h.ciphertextSize
	if err != nil || size > len(data) {
		return Stub{}, 0
	}
	s, err := checkBare(data[:size])
	if err != nil {
		return Stub{}, 0
	}
	return s, size
}

// HasProof reports whether some bytes are the proof that a stub names.
func (s Stub) HasProof(proof []byte) bool { return sha256.Sum256(proof) == s.proof }
