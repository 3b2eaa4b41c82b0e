package organising

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// AskForLock returns the LockKey of a spec that is yet to be signed.
func AskForLock(locked bool) []byte {
	if !locked {
		return nil
	}
	return []byte{0}
}

// sizeBlankLock gives a blank the size of a key, so that the spec can be checked and priced.
func sizeBlankLock(g *client.Genesis, spec *api.JobSpec) {
	if profile, err := bfv.ParseProfile(g.Profile); err == nil && client.HasBlankLock(spec) {
		spec.LockKey = make([]byte, profile.KeySize())
	}
}

// CheckReleasable says why a key cannot release a poll, if that is plain from its record, which it returns.
func (c *Client) CheckReleasable(ctx context.Context, key ed25519.PrivateKey, id uint64) (*api.Job, error) {
	record, err := c.JobAtLeast(ctx, id, api.Stage_STAGE_COMPLETE)
	switch {
	case err != nil:
		return nil, err
	case !record.Spec().Locked():
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "poll %d has no lock", id)
	case !ed25519.PublicKey(record.Requested.Requester).Equal(key.Public()):
		return nil, observing.ErrNotOrganiser
	case !record.Stage.Final():
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d has no result yet: it is in stage %s", id, record.Stage.Name())
	}
	return record, client.Failure(record)
}

// Release makes a locked result public, for good. After any error it is safe to call again.
func (c *Client) Release(ctx context.Context, key ed25519.PrivateKey, id uint64) error {
	record, err := c.CheckReleasable(ctx, key, id)
	if err != nil {
		return err
	}
	if proof, err := c.ReleaseProof(ctx, id); proof != nil || err != nil {
		return err
	}
	release, err := observing.New(c.Client).OpenLock(ctx, key, record)
	if api.ReasonOf(err) == api.Reason_REASON_GONE && client.Outlived(c.Trusted(), record) {
		return api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has outlived the network's retention, and can no longer be released", id)
	}
	if err != nil {
		return err
	}
	return c.Unlock(ctx, key, id, release)
}

// Unlock sends a release. Any key may sign for it, and pays nothing.
func (c *Client) Unlock(ctx context.Context, signer ed25519.PrivateKey, id uint64, release records.Release) error {
	hash := sha256.Sum256(release)
	signed, err := c.Sign(ctx, signer, &api.Write{Action: &api.Write_Unlock{Unlock: &api.Unlock{Job: id, ReleaseHash: hash[:]}}})
	if err != nil {
		return err
	}
	// Encodings that follow each other are merged.
	if signed, err = (proto.MarshalOptions{}).MarshalAppend(signed, &api.SignedWrite{SavedAttachment: release}); err == nil {
		_, err = c.Settle(ctx, signed)
	}
	return err
}
