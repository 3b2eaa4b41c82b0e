package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A poll's lock key follows from its requester's key and from what the log has of the request, so there
// is nothing new to lose. Until the request is signed, a blank of zeros stands for it.

// HasBlankLock reports whether a spec asks for a lock whose key has yet to be filled in.
func HasBlankLock(spec *api.JobSpec) bool {
	return spec.Locked() && len(bytes.Trim(spec.LockKey, "\x00")) == 0
}

// DeriveLock takes the expiry too, since a draft that is launched again after a reset keeps its nonce.
func DeriveLock(network records.Network, key ed25519.PrivateKey, nonce []byte, expiresMs int64) (*bfv.OperatorSecret, error) {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprintf(mac, "quorumglass/v3/request-lock\n%x\n%d\n", nonce, expiresMs)
	return bfv.NewOperatorSecret(network.Profile, network.ID, mac.Sum(nil))
}

// withLockKey fills in a request's blank, if it has one.
func (c *Client) withLockKey(w *api.Write, key ed25519.PrivateKey, nonce Nonce, expires time.Time) (*api.Write, error) {
	if !HasBlankLock(w.GetRequest()) {
		return w, nil
	}
	secret, err := DeriveLock(c.network.Network, key, nonce[:], expires.UnixMilli())
	if err != nil {
		return nil, err
	}
	defer secret.Erase()
	w = proto.CloneOf(w)
	w.GetRequest().LockKey = secret.PublicFor(bfv.V3).Bytes()
	return w, nil
}

// ReleaseProof returns the proof of a poll's Unlocked. That there is none, for which it returns nil, takes two gateways.
func (c *Client) ReleaseProof(ctx context.Context, id uint64) (*api.LogProof, error) {
	return Ask(ctx, c, Question[*api.LogProof]{
		First: rand.Uint64(),
		Put:   func(ctx context.Context, g *Gateway) (*api.LogProof, error) { return c.releaseFrom(ctx, g, id) },
		Doubt: func(proof *api.LogProof) bool { return proof == nil },
	})
}

func (c *Client) releaseFrom(ctx context.Context, g *Gateway, id uint64) (*api.LogProof, error) {
	response, err := g.Ledger.GetRelease(ctx, &api.GetReleaseRequest{Job: id})
	if err != nil {
		return nil, err
	}
	_, err = c.network.Unlocked(id, response.GetProof())
	return response.GetProof(), FalseAnswer(err)
}

// proveUnlock takes anybody's write of the same release.
func (c *Client) proveUnlock(ctx context.Context, g *Gateway, unlock *api.Unlock) error {
	proof, err := c.releaseFrom(ctx, g, unlock.GetJob())
	if err != nil {
		return err
	}
	if logged, _ := c.network.Unlocked(unlock.GetJob(), proof); !bytes.Equal(logged.GetReleaseHash(), unlock.GetReleaseHash()) {
		return errNotLogged
	}
	return nil
}
