package observing

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// ErrNotOrganiser means that a key does not open a poll's lock.
var ErrNotOrganiser = api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only the key that requested this poll opens its lock")

// LockSecret returns the secret of the lock in a request, given its logged signature.
func LockSecret(network records.Network, spec *api.JobSpec, request *api.Signed, key ed25519.PrivateKey) (*bfv.OperatorSecret, error) {
	secret, err := client.DeriveLock(network, key, request.GetNonce(), request.GetExpiresMs())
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

// padOf returns the pad of a complete poll: none if it has no lock, and otherwise the one that was
// released, or else the one that the organiser's key opens. That key may be nil.
func (c *Client) padOf(ctx context.Context, ended ending, key ed25519.PrivateKey) (pad []byte, private bool, err error) {
	record := ended.job
	if !record.Spec().Locked() {
		return nil, false, nil
	}
	job, err := c.Evidence().Bind(record)
	if err != nil {
		return nil, false, err
	}
	proof, release, err := c.findRelease(ctx, job, key)
	if private = err == nil && proof == nil; proof != nil {
		release, err = c.loggedRelease(ctx, job, proof, ended.unproved)
	} else if private && release == nil {
		release, err = c.openLock(ctx, job, key)
	}
	if lost := private && api.ReasonOf(err) == api.Reason_REASON_GONE && client.Outlived(c.Trusted(), record); lost || errors.Is(err, ErrNotOrganiser) {
		err = &LockedError{record, lost}
	}
	return release.Pad(c.Evidence().Profile), private, err
}

// releasePatience is how long an organiser waits to hear whether a result has been released.
const releasePatience = 4 * time.Second

// findRelease returns the proof of a poll's release, or nil if it has none. Any replica can show one, but to say that there is none takes a
// ledger that can write. So if no answer comes, it returns the release that the organiser's key gives, which has the same pad.
func (c *Client) findRelease(ctx context.Context, job *evidence.Job, key ed25519.PrivateKey) (*api.LogProof, records.Release, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	opened := make(chan records.Release, 1)
	defer time.AfterFunc(releasePatience, func() {
		if own, err := c.openLock(ctx, job, key); err == nil {
			opened <- own
			stop()
		}
	}).Stop()
	proof, err := c.ReleaseProof(ctx, job.Record.Id)
	switch {
	case err == nil:
		return proof, nil, nil
	case len(opened) > 0:
		return nil, <-opened, nil
	}
	return nil, nil, err
}

// loggedRelease checks a release for as long as the dealings are kept, unless it is to go unproved.
func (c *Client) loggedRelease(ctx context.Context, job *evidence.Job, proof *api.LogProof, unproved bool) (records.Release, error) {
	id, spec := job.Record.Id, job.Record.Spec()
	unlocked, err := c.Evidence().Unlocked(id, proof)
	if err != nil {
		return nil, err
	}
	release, err := c.Blob(ctx, unlocked.ReleaseHash)
	if err != nil || unproved {
		return release, err
	}
	_, err = client.Read(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (struct{}, error) {
		slices, err := client.SlicesFrom(ctx, g, id, []uint32{records.Seats(spec)})
		if err == nil {
			err = client.FalseAnswer(records.Release(release).Check(job.Crypto, spec, slices[0]))
		}
		return struct{}{}, err
	})
	if api.ReasonOf(err) == api.Reason_REASON_GONE && client.Outlived(c.Trusted(), job.Record) {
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
	request, err := client.Read(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (*api.Signed, error) {
		_, signed, err := c.SignatureFrom(ctx, g, record.Id)
		return signed, err
	})
	if err != nil {
		return nil, err
	}
	secret, err := LockSecret(c.Evidence().Network, record.Spec(), request, key)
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
	if keys, err = records.SeatKeys(c.Evidence().Profile, record.Spec(), keys); err != nil {
		return nil, err
	}
	return records.NewRelease(job.Crypto, record.Spec(), secret, keys, dealings)
}

// OpenLock returns the release of a complete poll, given its proved record. Whoever sees that can read the result.
func (c *Client) OpenLock(ctx context.Context, key ed25519.PrivateKey, record *api.Job) (records.Release, error) {
	job, err := c.Evidence().Bind(record)
	if err != nil {
		return nil, err
	}
	return c.openLock(ctx, job, key)
}
