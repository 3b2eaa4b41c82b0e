package records_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Dealings are random, so an input is not a release, but a splice into the true one.
func FuzzSplitRelease(f *testing.F) {
	var keys []*bfv.OperatorKey
	var members []bfv.Member
	var lock *bfv.OperatorSecret
	for seat := range byte(4) {
		lock = must(bfv.GenerateOperatorSecret(bfv.Toy, network.ID))
		keys = append(keys, lock.PublicFor(bfv.V3))
		members = append(members, bfv.Member{Identity: bytes.Repeat([]byte{seat}, 32), KeyDigest: keys[seat].Digest()})
	}
	spec := newSpec()
	spec.Version, spec.ClosesMs, spec.LockKey = records.Version, 1, keys[3].Bytes()
	params := must(records.ParamsOf(bfv.Toy, 1, spec))
	job := must(bfv.NewJob(network.ID, [32]byte{}, params, members[:3]))
	dealings := map[int][]byte{1: must(job.Deal(1, keys)), 2: must(job.Deal(2, keys))}
	slice := must(params.SumSlice([][]byte{dealings[1], dealings[2]}, params.Seats()))
	whole := must(records.NewRelease(job, spec, lock, keys, dealings))

	opening, size := uint(bfv.Toy.ReleaseSize()), uint(len(whole))
	for _, at := range []uint{0, 1, opening - 1, opening, opening + 1, size - 1, size} {
		f.Add(at, size, []byte{})
		f.Add(at, at, []byte{0})
		f.Add(at, at+1, []byte{0x55})
	}
	f.Fuzz(func(t *testing.T, from, to uint, inserted []byte) {
		release := slices.Concat(whole[:min(from, size)], inserted, whole[min(to, size):])
		pad, err := release.Pad(bfv.Toy), release.Check(job, spec, slice)
		if !bytes.HasSuffix(release, pad) || len(pad) != max(0, len(release)-int(opening)) {
			t.Errorf("%d bytes have a pad of %d", len(release), len(pad))
		}
		if reason := api.ReasonOf(err); bytes.Equal(release, whole) {
			if err != nil || len(pad) != params.PadSize() {
				t.Errorf("the true release has a pad of %d bytes: %v", len(pad), err)
			}
		} else if reason != api.Reason_REASON_BAD_PROOF && reason != api.Reason_REASON_MALFORMED {
			t.Errorf("another release gives %v", err)
		}
	})
}
