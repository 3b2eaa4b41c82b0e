package organising

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Each request gets a registrar of its own, which the organiser's key and the request's nonce give. So the key that pays
// signs no pass.

// ErrNotRegistrar means that a key cannot sign a poll's passes.
var ErrNotRegistrar = errors.New("this key is not the registrar")

// RequestAsRegistrar is [Client.Request] for a poll with a registrar of its own, which [RegistrarIn] finds again. Its nonce says that it [GoesByPlace].
func (c *Client) RequestAsRegistrar(ctx context.Context, key ed25519.PrivateKey, spec *api.JobSpec, details *api.Details) (uint64, error) {
	nonce := marked(key, records.NewNonce(), markByPlace)
	return c.requestAtQuote(ctx, spec, func(spec *api.JobSpec) ([]byte, error) {
		spec.Registrar = DeriveRegistrar(key, nonce[:]).Public().(ed25519.PublicKey)
		return c.SignDescribed(ctx, key, spec, details, nonce)
	})
}

// DeriveRegistrar returns the registrar of its own that an organiser's request with this nonce has.
func DeriveRegistrar(key ed25519.PrivateKey, nonce []byte) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprintf(mac, "quorumglass/v2/request-registrar\n%x\n", nonce)
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// RegistrarIn returns the key that signs the passes of a request: this one, or what [DeriveRegistrar] made of it.
func RegistrarIn(spec *api.JobSpec, nonce []byte, key ed25519.PrivateKey) (ed25519.PrivateKey, error) {
	for _, registrar := range []ed25519.PrivateKey{key, DeriveRegistrar(key, nonce)} {
		if ed25519.PublicKey(spec.GetRegistrar()).Equal(registrar.Public()) {
			return registrar, nil
		}
	}
	return nil, ErrNotRegistrar
}

// ShuffledNumbers returns the voter number of each place in a roll. Which numbers have voted is public, and in the roll's
// order they would tell anyone with a members' list who has. The key decides, so the same numbers can be made again.
func ShuffledNumbers(key ed25519.PrivateKey, voters int) []uint32 {
	serials, lots := make([]uint32, voters), make([][sha256.Size]byte, voters)
	for i := range serials {
		serials[i], lots[i] = uint32(i), sha256.Sum256(fmt.Appendf(key.Seed(), "order %d", i))
	}
	slices.SortFunc(serials, func(a, b uint32) int { return bytes.Compare(lots[a][:], lots[b][:]) })
	return serials
}

// GoesByPlace reports whether a request's author knows its first voters only by their places in the roll. Whatever
// makes or revokes their passes for that author must then go by [ShuffledNumbers]. Without the key, the mark looks random.
func GoesByPlace(key ed25519.PrivateKey, nonce client.Nonce) bool {
	return nonce == marked(key, nonce, markByPlace)
}

// The marks by which a nonce says that its poll is shuffled: those of Go's Create, the JavaScript module, and the command.
const (
	markByPlace   = "quorumglass/v3/by-place"
	markByNumber  = "quorumglass/v3/by-number"
	MarkFirstRoll = "quorumglass/v3/first-roll"
)

// FirstNumbers returns the voter number of each place in a poll's first roll, whichever of those requested it, or nil if they
// follow the roll, as before version 3. It goes by the request's own key even if a named one signs, or two polls would have the same order.
func FirstNumbers(key ed25519.PrivateKey, nonce client.Nonce, listDigest []byte, voters int) []uint32 {
	const markEnd = 12 // the command's nonce ends with a check of the roll
	command := marked(key, nonce, MarkFirstRoll)
	isCommands := len(listDigest) > 0 || bytes.Equal(nonce[:markEnd], command[:markEnd])
	if !isCommands && !GoesByPlace(key, nonce) && nonce != marked(key, nonce, markByNumber) {
		return nil
	}
	return ShuffledNumbers(DeriveRegistrar(key, nonce[:]), voters)
}

func marked(key ed25519.PrivateKey, nonce client.Nonce, mark string) client.Nonce {
	const salt = 8
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprintf(mac, "%s\n%x\n", mark, nonce[:salt])
	copy(nonce[salt:], mac.Sum(nil))
	return nonce
}
