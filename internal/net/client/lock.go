package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A poll's lock key follows from its requester's key and from what the log has of the request, so there
// is nothing new to lose. Until the request is signed, a blank of zeros stands for it.

// AskForLock returns the LockKey of a spec that is yet to be signed.
func AskForLock(locked bool) []byte {
	if !locked {
		return nil
	}
	return []byte{0}
}

func hasBlankLock(spec *api.JobSpec) bool {
	return spec.Locked() && len(bytes.Trim(spec.LockKey, "\x00")) == 0
}

// sizeBlankLock gives a blank the size of a key, so that the spec can be checked and priced.
func sizeBlankLock(g *Genesis, spec *api.JobSpec) {
	if profile, err := bfv.ParseProfile(g.Profile); err == nil && hasBlankLock(spec) {
		spec.LockKey = make([]byte, profile.KeySize())
	}
}

// deriveLock takes the expiry too, since a draft that is launched again after a reset keeps its nonce.
func deriveLock(network records.Network, key ed25519.PrivateKey, nonce []byte, expiresMs int64) (*bfv.OperatorSecret, error) {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprintf(mac, "quorumglass/v3/request-lock\n%x\n%d\n", nonce, expiresMs)
	return bfv.NewOperatorSecret(network.Profile, network.ID, mac.Sum(nil))
}

// withLockKey fills in a request's blank, if it has one.
func (c *Client) withLockKey(w *api.Write, key ed25519.PrivateKey, nonce Nonce, expires time.Time) (*api.Write, error) {
	if !hasBlankLock(w.GetRequest()) {
		return w, nil
	}
	secret, err := deriveLock(c.network.Network, key, nonce[:], expires.UnixMilli())
	if err != nil {
		return nil, err
	}
	defer secret.Erase()
	w = proto.CloneOf(w)
	w.GetRequest().LockKey = secret.PublicFor(bfv.V3).Bytes()
	return w, nil
}

// ErrNotOrganiser means that a key does not open a poll's lock.
var ErrNotOrganiser = api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only the key that requested this poll opens its lock")

// LockSecret returns the secret of the lock in a request, given its logged signature.
func LockSecret(network records.Network, spec *api.JobSpec, request *api.Signed, key ed25519.PrivateKey) (*bfv.OperatorSecret, error) {
	secret, err := deriveLock(network, key, request.GetNonce(), request.GetExpiresMs())
	if err == nil && !bytes.Equal(secret.PublicFor(bfv.V3).Bytes(), spec.GetLockKey()) {
		return nil, ErrNotOrganiser
	}
	return secret, err
}

// A LockedError says that a poll is complete, and that its organiser has not released the result.
// No proof can show the latter, so it is the word of two gateways, if two answer.
type LockedError struct {
	// Job is the poll's proven final record.
	Job *api.Job
	// Lost is set if its organiser asked, and its retention had ended before edition 4. It cannot then be released.
	Lost bool
}

func (e *LockedError) Error() string { return e.Unwrap().Error() }

func (e *LockedError) Unwrap() error {
	return api.Refuse(api.Reason_REASON_LOCKED, "the result of poll %d is locked: its organiser has not released it", e.Job.GetId())
}

// ReleaseProof returns the proof of a poll's Unlocked. That there is none, for which it returns nil, takes two gateways.
func (c *Client) ReleaseProof(ctx context.Context, id uint64) (*api.LogProof, error) {
	return ask(ctx, c, question[*api.LogProof]{
		first: rand.Uint64(),
		put:   func(ctx context.Context, g *gateway) (*api.LogProof, error) { return c.releaseFrom(ctx, g, id) },
		doubt: func(proof *api.LogProof) bool { return proof == nil },
	})
}

func (c *Client) releaseFrom(ctx context.Context, g *gateway, id uint64) (*api.LogProof, error) {
	response, err := g.ledger.GetRelease(ctx, &api.GetReleaseRequest{Job: id})
	if err != nil {
		return nil, err
	}
	_, err = c.network.Unlocked(id, response.GetProof())
	return response.GetProof(), falseAnswer(err)
}

// padOf returns the pad of a complete poll: none if it has no lock, and otherwise the one that was
// released, or else the one that the organiser's key opens. That key may be nil.
func (c *Client) padOf(ctx context.Context, record *api.Job, key ed25519.PrivateKey) (pad []byte, private bool, err error) {
	if !record.Spec().Locked() {
		return nil, false, nil
	}
	job, err := c.network.Bind(record)
	if err != nil {
		return nil, false, err
	}
	release, err := c.loggedRelease(ctx, job)
	if private = err == nil && release == nil; private {
		release, err = c.openLock(ctx, job, key)
	}
	if lost := private && api.ReasonOf(err) == api.Reason_REASON_GONE && Outlived(c.genesis, record); lost || errors.Is(err, ErrNotOrganiser) {
		err = &LockedError{record, lost}
	}
	return release.Pad(c.network.Profile), private, err
}

// loggedRelease returns nil if there is none. It checks one for as long as the dealings are kept.
func (c *Client) loggedRelease(ctx context.Context, job *evidence.Job) (records.Release, error) {
	id, spec := job.Record.Id, job.Record.Spec()
	proof, err := c.ReleaseProof(ctx, id)
	if proof == nil || err != nil {
		return nil, err
	}
	unlocked, err := c.network.Unlocked(id, proof)
	if err != nil {
		return nil, err
	}
	release, err := c.Blob(ctx, unlocked.ReleaseHash)
	if err != nil {
		return nil, err
	}
	_, err = read(ctx, c, func(ctx context.Context, g *gateway) (struct{}, error) {
		slices, err := slicesFrom(ctx, g, id, []uint32{records.Seats(spec)})
		if err == nil {
			err = falseAnswer(records.Release(release).Check(job.Crypto, spec, slices[0]))
		}
		return struct{}{}, err
	})
	if api.ReasonOf(err) == api.Reason_REASON_GONE && Outlived(c.genesis, job.Record) {
		return release, nil
	}
	return release, err
}

// openLock works out a poll's release from the dealings that its proved record names. It sends nothing secret.
func (c *Client) openLock(ctx context.Context, job *evidence.Job, key ed25519.PrivateKey) (records.Release, error) {
	if key == nil {
		return nil, ErrNotOrganiser
	}
	record := job.Record
	request, err := read(ctx, c, func(ctx context.Context, g *gateway) (*api.Signed, error) {
		_, signed, err := c.signatureFrom(ctx, g, record.Id)
		return signed, err
	})
	if err != nil {
		return nil, err
	}
	secret, err := LockSecret(c.network.Network, record.Spec(), request, key)
	if err != nil {
		return nil, err
	}
	defer secret.Erase()
	dealings := map[int][]byte{}
	for _, dealing := range record.Keyed.GetDealings() {
		if dealings[int(dealing.Member)], err = c.Blob(ctx, dealing.Hash); err != nil {
			return nil, err
		}
	}
	keys := make([]*bfv.OperatorKey, len(record.Drawn.Committee))
	for i, member := range record.Drawn.Committee {
		data, err := c.Blob(ctx, member.GetKey().GetHash())
		if err == nil {
			keys[i], err = job.OperatorKey(uint32(i+1), data)
		}
		if err != nil {
			return nil, err
		}
	}
	if keys, err = records.SeatKeys(c.network.Profile, record.Spec(), keys); err != nil {
		return nil, err
	}
	return records.NewRelease(job.Crypto, record.Spec(), secret, keys, dealings)
}

// CheckReleasable says why a key cannot release a poll, if that is plain from its record, which it returns.
func (c *Client) CheckReleasable(ctx context.Context, key ed25519.PrivateKey, id uint64) (*api.Job, error) {
	record, err := c.jobAtLeast(ctx, id, api.Stage_STAGE_COMPLETE)
	switch {
	case err != nil:
		return nil, err
	case !record.Spec().Locked():
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "poll %d has no lock", id)
	case !ed25519.PublicKey(record.Requested.Requester).Equal(key.Public()):
		return nil, ErrNotOrganiser
	case !record.Stage.Final():
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d has no result yet: it is in stage %s", id, record.Stage.Name())
	}
	return record, failure(record)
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
	release, err := c.OpenLock(ctx, key, record)
	if api.ReasonOf(err) == api.Reason_REASON_GONE && Outlived(c.genesis, record) {
		return api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has outlived the network's retention, and can no longer be released", id)
	}
	if err != nil {
		return err
	}
	return c.Unlock(ctx, key, id, release)
}

// OpenLock returns the release of a complete poll, given its proved record. Whoever sees that can read the result.
func (c *Client) OpenLock(ctx context.Context, key ed25519.PrivateKey, record *api.Job) (records.Release, error) {
	job, err := c.network.Bind(record)
	if err != nil {
		return nil, err
	}
	return c.openLock(ctx, job, key)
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

// proveUnlock takes anybody's write of the same release.
func (c *Client) proveUnlock(ctx context.Context, g *gateway, unlock *api.Unlock) error {
	proof, err := c.releaseFrom(ctx, g, unlock.GetJob())
	if err != nil {
		return err
	}
	if logged, _ := c.network.Unlocked(unlock.GetJob(), proof); !bytes.Equal(logged.GetReleaseHash(), unlock.GetReleaseHash()) {
		return errNotLogged
	}
	return nil
}
