package records

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
)

const countersignatureLabel = "quorumglass/v3/countersignature\n"

// registrarOf returns the registrar whose word a write needs, or nil if it needs none.
func registrarOf(w *api.Write) []byte {
	switch {
	case w.GetChangeRoll() != nil:
		return append([]byte{}, w.GetChangeRoll().Registrar...)
	case w.GetSetElectorate() != nil:
		return append([]byte{}, w.GetSetElectorate().Registrar...)
	case w.GetRequest().GetRoll() != 0:
		return append([]byte{}, w.GetRequest().Registrar...)
	}
	return nil
}

// countersigned covers the signer, the nonce and the expiry too. So the registrar's
// word serves this write alone, and cannot be used again once that is refused for good.
func countersigned(signer []byte, w *api.Write) ([]byte, error) {
	rest := &api.Write{Network: w.Network, Nonce: w.Nonce, ExpiresMs: w.ExpiresMs, Action: w.Action}
	return encodeWrite(slices.Concat([]byte(countersignatureLabel), signer), rest)
}

// CountersignWrite is [SignWriteWith] for a write that needs a registrar's word, and that another key may pay for.
func CountersignWrite(payer, registrar ed25519.PrivateKey, network [32]byte, expires time.Time, nonce Nonce, w *api.Write) (*api.SignedWrite, error) {
	w.Network, w.ExpiresMs, w.Nonce, w.Countersignature = network[:], expires.UnixMilli(), nonce[:], nil
	if !payer.Equal(registrar) {
		message, err := countersigned(payer.Public().(ed25519.PublicKey), w)
		if err != nil {
			return nil, err
		}
		w.Countersignature = ed25519.Sign(registrar, message)
	}
	return SignWriteWith(payer, network, expires, nonce, w)
}

// CountersignatureClaims returns the registrar's signature that a write needs beside its signer's, if any.
func CountersignatureClaims(signer []byte, w *api.Write) ([]signature.Claim, error) {
	registrar := registrarOf(w)
	if registrar == nil || bytes.Equal(registrar, signer) {
		if len(w.GetCountersignature()) > 0 {
			return nil, malformed("the write has a countersignature, and needs none")
		}
		return nil, nil
	}
	message, err := countersigned(signer, w)
	return []signature.Claim{{Key: registrar, Message: message, Signature: w.Countersignature}}, err
}
