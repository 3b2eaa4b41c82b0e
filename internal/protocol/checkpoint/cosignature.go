package checkpoint

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func newVerifier(name string, key ed25519.PublicKey) (note.Verifier, error) {
	encoded, err := note.NewEd25519VerifierKey(name, key)
	if err != nil {
		return nil, err
	}
	return cosignature.NewVerifierForCosignatureV1(encoded)
}

// A cofactored verifier takes every signature that the network's one rule does, as the page
// does. That is a few more than the library's, which leaves out the cofactor. A replica
// could otherwise sign a false history that voters accept and no auditor can read.
type cofactored struct {
	note.Verifier
	key []byte
}

func (v cofactored) Verify(text, signed []byte) bool {
	if len(signed) != SignatureSize {
		return false
	}
	message := fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", binary.BigEndian.Uint64(signed), text)
	return signature.Claim{Key: v.key, Message: message, Signature: signed[timeSize:], Recurs: true}.Holds()
}

// Signer returns the place in the roster of the replica that has this key, and a
// function that signs with it.
func (f *Format) Signer(key ed25519.PrivateKey) (replica int, sign func(Head) []byte, err error) {
	public := key.Public().(ed25519.PublicKey)
	replica = slices.IndexFunc(f.roster.Replicas, func(r genesis.Replica) bool { return public.Equal(ed25519.PublicKey(r.Key)) })
	if replica < 0 {
		return 0, nil, fmt.Errorf("%x is not a replica's key", public)
	}
	secret := base64.StdEncoding.EncodeToString(append([]byte{cosignatureV1}, key.Seed()...))
	encoded := fmt.Sprintf("PRIVATE+KEY+%s+%08x+%s", signerName(replica), f.verifiers[replica].KeyHash(), secret)
	signer, err := cosignature.NewSignerForCosignatureV1(encoded)
	if err != nil {
		return 0, nil, err
	}
	return replica, func(head Head) []byte {
		signed, err := signer.Sign([]byte(f.text(head)))
		if err != nil {
			panic(err) // only a text of too few lines is refused
		}
		return signed
	}, nil
}
