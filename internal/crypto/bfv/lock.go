package bfv

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A locked job has one more seat, whose key is the organiser's. That seat's x_E is a pad,
// which the dealers add to the smudging. So the shares fix the result, and nobody can
// read it until the organiser publishes the slice's r: the release.
//
// A lock key is made like an operator's, and must be new for each job.

var errNoLock = fmt.Errorf("%w: it has no lock", ErrInvalidJob)

func (p *Params) checkLockKey(key *OperatorKey) error {
	if !p.Locked() {
		return errNoLock
	}
	if key == nil || key.profile != p.Profile || key.digest != p.LockKey {
		return fmt.Errorf("%w: not the job's lock key", ErrWrongKey)
	}
	return nil
}

// Release opens the lock's slice of the t dealings that the cosigned log names, given by
// their dealers' numbers. The keys are as for [Job.Deal].
//
// It takes no ready-made slice, and verifies each dealing: a slice of another job under
// the same key, however disguised, would open too, and its release unlock that job.
func (j *Job) Release(secret *OperatorSecret, keys []*OperatorKey, dealings map[int][]byte) ([]byte, error) {
	p := j.params
	if !p.Locked() {
		return nil, errNoLock
	}
	data, err := p.SumSlice(slices.Collect(maps.Values(dealings)), p.Seats())
	if err != nil {
		return nil, err
	}
	for _, dealer := range slices.Sorted(maps.Keys(dealings)) {
		if err := j.VerifyDealing(dealer, keys, dealings[dealer]); err != nil {
			return nil, fmt.Errorf("the dealing of member %d: %w", dealer, err)
		}
	}
	r, s := newRing(p.Profile), j.sealer()
	defer r.Release()
	slice, err := r.unpack("a slice", s.sliceLen(), data)
	if err != nil {
		return nil, err
	}
	opening, _, err := s.openWith(r, secret, p.LockKey, slice)
	if err != nil {
		return nil, err
	}
	return s.encodeMask(s.cutOpening(opening).r), nil
}

// VerifyRelease checks a release against the lock's summed slice, which is the last of
// [Params.SumSlices]. Only one release passes. It returns the pad, for [Params.Recombine].
func (j *Job) VerifyRelease(lockKey *OperatorKey, slice, release []byte) (pad []byte, err error) {
	p := j.params
	if err := p.checkLockKey(lockKey); err != nil {
		return nil, err
	}
	if want := p.Profile.ReleaseSize(); len(release) != want {
		return nil, fmt.Errorf("%w: a release has %d bytes, not %d", ErrMalformed, len(release), want)
	}
	r, s := newRing(p.Profile), j.sealer()
	defer r.Release()
	key, keyErr := lockKey.first(r)
	elements, sliceErr := r.unpack("a slice", s.sliceLen(), slice)
	if err := errors.Join(keyErr, sliceErr); err != nil {
		return nil, err
	}
	_, x, err := s.open(r, elements, key, s.decodeMask(r, release))
	if err != nil {
		return nil, fmt.Errorf("%w: the release does not open the lock's slice", ErrBadProof)
	}
	return field.AppendPacked(nil, x[s.degree:][:p.Decrypted]), nil
}
