package client

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A pass names its poll only by number, and a reset that loses polls gives their numbers out again. The
// passes of a lost poll would then count in a new one that has the same registrar. So once a ledger has
// been reset, each request gets a registrar of its own, which the organiser's key and the request's nonce give.

// ErrNotRegistrar means that a key cannot sign a poll's passes.
var ErrNotRegistrar = errors.New("this key is not the registrar")

// WasReset reports whether the ledger has ever been reset. That has no proof, and
// a false word of it does little harm, so it is enough that either of two gateways says so.
func (c *Client) WasReset(ctx context.Context) (bool, error) {
	return c.WasResetWithin(ctx, math.MaxInt64)
}

// WasResetWithin is [Client.WasReset] for so much of the past.
func (c *Client) WasResetWithin(ctx context.Context, span time.Duration) (bool, error) {
	return ask(ctx, c, question[bool]{
		put: func(ctx context.Context, g *gateway) (bool, error) {
			response, err := g.ledger.GetCheckpoint(ctx, &api.GetCheckpointRequest{ResetWithinMs: span.Milliseconds()})
			return response.GetWasReset(), err
		},
		doubt: always[bool],
		merge: func(a, b bool) bool { return a || b },
		mild:  true,
	})
}

// NewRegistrar returns the registrar for a request that will have this nonce.
func (c *Client) NewRegistrar(ctx context.Context, key ed25519.PrivateKey, nonce Nonce) (ed25519.PrivateKey, error) {
	wasReset, err := c.WasReset(ctx)
	if err != nil || !wasReset {
		return key, err
	}
	return deriveRegistrar(key, nonce[:]), nil
}

// RequestAsRegistrar is [Client.Request] for a poll whose passes are signed with key, by way of [Client.RegistrarOf].
func (c *Client) RequestAsRegistrar(ctx context.Context, key ed25519.PrivateKey, spec *api.JobSpec) (uint64, error) {
	quote, err := c.Quote(ctx, spec)
	if err != nil {
		return 0, err
	}
	nonce := records.NewNonce()
	registrar, err := c.NewRegistrar(ctx, key, nonce)
	if err != nil {
		return 0, err
	}
	quote.Spec.Registrar = registrar.Public().(ed25519.PublicKey)
	request, err := c.SignRequestWith(ctx, key, quote.Spec, nonce)
	if err != nil {
		return 0, err
	}
	return c.Settle(ctx, request)
}

func deriveRegistrar(key ed25519.PrivateKey, nonce []byte) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprintf(mac, "quorumglass/v2/request-registrar\n%x\n", nonce)
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// RegistrarIn returns the key that signs the passes of a request: this one, or what [Client.NewRegistrar] made of it.
func RegistrarIn(spec *api.JobSpec, nonce []byte, key ed25519.PrivateKey) (ed25519.PrivateKey, error) {
	for _, registrar := range []ed25519.PrivateKey{key, deriveRegistrar(key, nonce)} {
		if ed25519.PublicKey(spec.GetRegistrar()).Equal(registrar.Public()) {
			return registrar, nil
		}
	}
	return nil, ErrNotRegistrar
}

// RegistrarOf is [RegistrarIn] for a poll's record.
func (c *Client) RegistrarOf(ctx context.Context, job *api.Job, key ed25519.PrivateKey) (ed25519.PrivateKey, error) {
	if ed25519.PublicKey(job.Spec().GetRegistrar()).Equal(key.Public()) {
		return key, nil
	}
	nonce, err := c.RequestNonce(ctx, job.GetId())
	if err != nil {
		return nil, err
	}
	return RegistrarIn(job.Spec(), nonce[:], key)
}
