package checkpoint

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/note"
)

// A verifier does for a web page what the library does elsewhere. The library
// brings X.509 and ML-DSA with it, which every voter's phone would have to download.
type verifier struct {
	name string
	key  ed25519.PublicKey
}

func newVerifier(name string, key ed25519.PublicKey) (note.Verifier, error) {
	if len(key) != ed25519.PublicKeySize {
		return nil, errors.New("not an Ed25519 public key")
	}
	return verifier{name, key}, nil
}

func (v verifier) Name() string { return v.name }

func (v verifier) KeyHash() uint32 {
	hash := sha256.Sum256(slices.Concat([]byte(v.name), []byte{'\n', cosignatureV1}, v.key))
	return binary.BigEndian.Uint32(hash[:])
}

func (v verifier) Verify(text, signature []byte) bool {
	if len(signature) != SignatureSize {
		return false
	}
	message := fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", binary.BigEndian.Uint64(signature), text)
	return ed25519.Verify(v.key, message, signature[8:])
}
