package ballot

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

const (
	credentialSizeV3 = 8 + 4 + 4 + 4 + 8 + ed25519.PublicKeySize + ed25519.SignatureSize
	headerSizeV3     = 8 + sha256.Size + credentialSizeV3 + 1 + ed25519.PublicKeySize + sha256.Size + 2

	// hashesSize is what a stub has in place of the ciphertext and the proof.
	hashesSize = 2 * sha256.Size
	parentSize = headerSizeV3 + hashesSize + ed25519.SignatureSize
	// MaxStubSize is the size of a change's stub. Any other is at most half as long.
	MaxStubSize = 2 * parentSize

	// versionAt is the top byte of the poll's number, which is 0 in version 2.
	versionAt = 7
)

// A format is what one version's encodings differ by, beside their fields.
type format struct {
	version bfv.Version
	labels  string
	// passPrefix also keeps a pass from starting with "-", which shells and spreadsheets would act on.
	passPrefix                 string
	credentialSize, headerSize int
}

var formatV3 = &format{bfv.V3, "quorumglass/v3/", "qg3", credentialSizeV3, headerSizeV3}

// formatOf returns the format that a ballot claims, in any of its encodings.
func formatOf(data []byte) *format {
	if len(data) > versionAt && data[versionAt] == byte(bfv.V3) {
		return formatV3
	}
	return formatV2
}

func (f *format) signingLabel(name string) []byte { return []byte(f.labels + name + "\n") }

// chain returns the state that a voter signs. It takes each large part by its hash, so a stub gives it too.
func (f *format) chain(header []byte, ciphertext, proof bfv.Digest) transcript.Chain {
	state := transcript.New(f.labels + "ballot")
	state.Absorb(header)
	state.Absorb(ciphertext[:])
	state.Absorb(proof[:])
	return state
}

// digestAfter ends a ballot's chain. It takes the signature by its hash, so that a [Challenge] can withhold it.
func digestAfter(signed transcript.Chain, signatureHash []byte) bfv.Digest {
	signed.Absorb(signatureHash)
	return signed.Digest()
}

// A reader takes fields off the front of bytes whose length has been checked.
type reader []byte

func (r *reader) next(n int) []byte {
	field := (*r)[:n:n]
	*r = (*r)[n:]
	return field
}

func (r *reader) fill(fields ...[]byte) {
	for _, field := range fields {
		copy(field, r.next(len(field)))
	}
}

func (r *reader) uint32() uint32 { return binary.LittleEndian.Uint32(r.next(4)) }
func (r *reader) uint64() uint64 { return binary.LittleEndian.Uint64(r.next(8)) }
