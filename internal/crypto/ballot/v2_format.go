package ballot

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

const (
	// CredentialSize is the size of an encoded [Credential] of version 2.
	CredentialSize = 8 + 4 + 4 + 8 + ed25519.PublicKeySize + ed25519.SignatureSize
	// Version 2's header is the credential and the ciphertext's length.
	headerSizeV2 = CredentialSize + 2
)

var formatV2 = &format{bfv.V2, "quorumglass/v2/", "qg2", CredentialSize, headerSizeV2}

// chainV2 hashes any bytes as what a voter signs. If they are too short, so are the parts.
func chainV2(body []byte) transcript.Chain {
	r := reader(body)
	header, ciphertext := r.next(min(len(r), headerSizeV2)), []byte(nil)
	if len(header) == headerSizeV2 {
		ciphertext = r.next(min(len(r), int(binary.LittleEndian.Uint16(header[CredentialSize:]))))
	}
	return formatV2.chain(header, bfv.CiphertextDigest(ciphertext), sha256.Sum256(r))
}
