package ballot

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// A Header is the public front of a ballot. In version 2 it is only the credential, which names the poll.
type Header struct {
	Poll uint64
	// JobDigest keeps a signature from serving in another poll of the same roll.
	JobDigest  bfv.Digest
	Credential Credential
	// Turn is 0 for a voter's first ballot, and rises with each change.
	Turn uint8
	// ChangeKey must sign the next turn. If it is zero there can be none.
	ChangeKey [ed25519.PublicKeySize]byte
	// Parent is the digest of the ballot that this one replaces, or zero at turn 0.
	Parent bfv.Digest

	// ciphertextSize lets a ballot be hashed without its job.
	ciphertextSize int
}

// A Row is what the ledger knows of a ballot.
type Row struct {
	Poll               uint64
	Serial, Generation uint32
	Turn               uint8
	Cell               uint32
	// Weight is the pass's. The ballot counts for [bfv.Params.WeightOf] it.
	Weight uint64
	Digest bfv.Digest
}

// Header returns the header of a voter's first ballot, if they are never to change it.
func (p *Poll) Header(c Credential) Header {
	h := Header{Poll: p.Number, Credential: c, ciphertextSize: p.Job.Params().CiphertextSize()}
	if c.Version() == bfv.V3 {
		h.JobDigest = p.Job.Digest()
	}
	return h
}

// ParentRow returns the row of the ballot that this one replaces, and false at turn 0.
// A change is valid only if the ledger has taken that very row.
func (h Header) ParentRow() (Row, bool) {
	if h.Turn == 0 {
		return Row{}, false
	}
	return h.row(h.Turn-1, h.Parent), true
}

func (h Header) row(turn uint8, digest bfv.Digest) Row {
	c := h.Credential
	return Row{Poll: h.Poll, Serial: c.Serial, Generation: c.Generation, Turn: turn, Cell: c.Group, Weight: c.Weight, Digest: digest}
}

// AsVoter is what the ballot's proof is made for. In version 3 that binds the whole header.
func (h Header) AsVoter() bfv.Voter {
	if h.Credential.Version() == bfv.V2 {
		return h.Credential.AsVoter()
	}
	return bfv.Voter{Credential: h.encode(), Weight: h.Credential.Weight, Group: h.Credential.Group}
}

func (h Header) encode() []byte {
	if h.Credential.Version() == bfv.V2 {
		return binary.LittleEndian.AppendUint16(h.Credential.Bytes(), uint16(h.ciphertextSize))
	}
	b := binary.LittleEndian.AppendUint64(make([]byte, 0, headerSizeV3), h.Poll)
	b[versionAt] = byte(bfv.V3)
	for _, field := range [][]byte{h.JobDigest[:], h.Credential.Bytes(), {h.Turn}, h.ChangeKey[:], h.Parent[:]} {
		b = append(b, field...)
	}
	return binary.LittleEndian.AppendUint16(b, uint16(h.ciphertextSize))
}

// PeekHeader returns the header that a ballot claims, be it whole, bare or a stub. It hashes nothing.
func PeekHeader(data []byte) (h Header, err error) {
	f, r := formatOf(data), reader(data)
	if len(data) < f.headerSize {
		return Header{}, tooShort(data)
	}
	if f == formatV2 {
		h.Credential, err = f.parseCredential(r.next(f.credentialSize))
		h.Poll = h.Credential.Job
	} else {
		h.Poll = r.uint64() % (1 << (8 * versionAt))
		r.fill(h.JobDigest[:])
		h.Credential, err = f.parseCredential(r.next(f.credentialSize))
		h.Turn = r.next(1)[0]
		r.fill(h.ChangeKey[:], h.Parent[:])
	}
	h.ciphertextSize = int(binary.LittleEndian.Uint16(r))
	switch {
	case err != nil:
		return Header{}, err
	case h.Turn == 0 && h.Parent != bfv.Digest{}:
		return Header{}, fmt.Errorf("%w: a first ballot names a parent", ErrMalformed)
	}
	return h, nil
}

// Peek returns the credential that a ballot claims, at no cost and with no check.
func Peek(data []byte) (Credential, error) {
	switch {
	case formatOf(data) == formatV3:
		h, err := PeekHeader(data)
		return h.Credential, err
	case len(data) < CredentialSize:
		return Credential{}, tooShort(data)
	}
	return ParseCredential(data[:CredentialSize])
}

func tooShort(data []byte) error {
	return fmt.Errorf("%w: a ballot of only %d bytes", ErrMalformed, len(data))
}
