package ballot

import "fmt"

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
	s, ciphertext, err := cutBare(data)
	if err != nil {
		return Row{}, err
	}
	if formatOf(data).version.HashCiphertext(ciphertext).Digest() != s.ciphertext {
		return Row{}, fmt.Errorf("%w: a bare ballot's ciphertext is not its stub's", ErrMalformed)
	}
	return s.Row(), nil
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
