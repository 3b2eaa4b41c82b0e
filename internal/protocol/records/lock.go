package records

import (
	"bytes"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// SeatKeys returns the keys that a job's dealings are for: its members', and then its lock's, if it has one.
func SeatKeys(profile bfv.Profile, spec *api.JobSpec, members []*bfv.OperatorKey) ([]*bfv.OperatorKey, error) {
	if !spec.Locked() {
		return members, nil
	}
	lock, err := lockKey(profile, spec)
	return append(slices.Clip(members), lock), err
}

func lockKey(profile bfv.Profile, spec *api.JobSpec) (*bfv.OperatorKey, error) {
	key, err := bfv.ParseOperatorKeyFor(bfv.V3, profile, spec.GetLockKey())
	if err != nil {
		return nil, invalid("the lock key cannot be read")
	}
	return key, nil
}

// Seats is how many slices a job's dealings have. The last is the lock's, if there is one.
func Seats(spec *api.JobSpec) uint32 { return spec.GetCommittee() + uint32(bit(spec.Locked())) }

// A Release is what an Unlock attaches: the opening of the lock's slice, and then the pad that
// this gives. The pad is there for those who read the result after the dealings have gone.
type Release []byte

// Pad returns that part, unchecked.
func (r Release) Pad(profile bfv.Profile) []byte { return r[min(len(r), profile.ReleaseSize()):] }

// Check holds a release to the lock's summed slice. Only one passes.
func (r Release) Check(job *bfv.Job, spec *api.JobSpec, slice []byte) error {
	profile := job.Params().Profile
	whole, err := withPad(job, spec, slice, r[:min(len(r), profile.ReleaseSize())])
	if err == nil && !bytes.Equal(whole, r) {
		return api.Refuse(api.Reason_REASON_BAD_PROOF, "this is not the pad that the release gives")
	}
	return err
}

// NewRelease opens a job's lock. The dealings, by member, must be those that the cosigned log names.
func NewRelease(job *bfv.Job, spec *api.JobSpec, secret *bfv.OperatorSecret, seatKeys []*bfv.OperatorKey, dealings map[int][]byte) (Release, error) {
	opening, err := job.Release(secret, seatKeys, dealings)
	if err != nil {
		return nil, Refusal(err)
	}
	slice, err := job.Params().SumSlice(slices.Collect(maps.Values(dealings)), job.Params().Seats())
	if err != nil {
		return nil, Refusal(err)
	}
	return withPad(job, spec, slice, opening)
}

func withPad(job *bfv.Job, spec *api.JobSpec, slice, opening []byte) (Release, error) {
	key, err := lockKey(job.Params().Profile, spec)
	if err != nil {
		return nil, err
	}
	pad, err := job.VerifyRelease(key, slice, opening)
	return slices.Concat(opening, pad), Refusal(err)
}
