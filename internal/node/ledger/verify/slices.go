package verify

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

// summed is what follows from a job's t dealings. It is derived here, and not in
// the apply loop, because it is as large as a dealing and can be made again.
type summed struct {
	slices [][]byte
	// verifiers has one for each member, unless the job was already final.
	verifiers []*bfv.ShareVerifier
}

func (s *summed) size() int {
	size := (1 + len(s.verifiers)) * partSize
	for _, slice := range s.slices {
		size += cap(slice)
	}
	return size
}

// Slices returns every member's part of a keyed job's summed dealings.
func (v *Verifier) Slices(ctx context.Context, job *api.Job) ([][]byte, error) {
	sum, err := v.summed(ctx, job)
	if err != nil {
		return nil, err
	}
	return sum.slices, nil
}

// PrepareClose leaves ready all that it takes to check the job's shares.
func (v *Verifier) PrepareClose(ctx context.Context, job *api.Job) error {
	_, err := v.summed(ctx, job)
	for _, anchor := range job.Anchors {
		if err == nil {
			_, err = v.anchoredVerifier(ctx, job, int(anchor.Member))
		}
	}
	return err
}

func (v *Verifier) plainVerifier(ctx context.Context, job *api.Job, member int) (*bfv.ShareVerifier, error) {
	sum, err := v.summed(ctx, job)
	if err != nil {
		return nil, err
	}
	if sum.verifiers == nil {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "job %d has just become final", job.Id)
	}
	return sum.verifiers[member-1], nil
}

// anchoredVerifier does not check the anchor. The k replicas that attested it did.
func (v *Verifier) anchoredVerifier(ctx context.Context, job *api.Job, member int) (*bfv.ShareVerifier, error) {
	hash := job.AnchorOf(member)
	if hash == nil {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "job %d has no anchor from member %d", job.Id, member)
	}
	return v.anchors.Get(ctx, seat{job.Id, member}, func() (*bfv.ShareVerifier, int, error) {
		ctx, cancel := detach(ctx)
		defer cancel()
		jobContext, err := v.context(ctx, job)
		if err != nil {
			return nil, 0, err
		}
		plain, err := v.plainVerifier(ctx, job, member)
		if err != nil {
			return nil, 0, err
		}
		anchor, err := v.blob(ctx, [32]byte(hash))
		if err != nil {
			return nil, 0, err
		}
		verifier, err := plain.TrustAnchor(anchor)
		return verifier, jobContext.Params().AnchorBodySize() + 2*partSize, err
	})
}

func (v *Verifier) summed(ctx context.Context, job *api.Job) (*summed, error) {
	return v.slices.Get(ctx, job.Id, func() (*summed, int, error) {
		ctx, cancel := detach(ctx)
		defer cancel()
		jobContext, err := v.context(ctx, job)
		if err != nil {
			return nil, 0, err
		}
		// The dealings are read in the pool too, which bounds how many are in memory.
		sum := new(summed)
		err = v.pool.Do(ctx, readingClass(job), func() (err error) {
			sum.slices, err = v.sumDealings(ctx, job, jobContext.Params())
			return err
		})
		if err == nil && !job.Stage.Final() {
			sum.verifiers, err = v.shareVerifiers(ctx, job, jobContext, sum.slices)
		}
		return sum, sum.size(), err
	})
}

// readingClass keeps those who read old jobs from delaying open ones.
func readingClass(job *api.Job) sched.Class {
	if job.Stage.Final() {
		return sched.Bulk
	}
	return sched.Urgent
}

func (v *Verifier) sumDealings(ctx context.Context, job *api.Job, params *bfv.Params) ([][]byte, error) {
	dealings, err := v.readDealings(ctx, job)
	if err != nil {
		return nil, err
	}
	return params.SumSlices(dealings)
}

func (v *Verifier) readDealings(ctx context.Context, job *api.Job) ([][]byte, error) {
	dealings := make([][]byte, len(job.Keyed.Dealings))
	reads, ctx := errgroup.WithContext(ctx)
	for i, dealing := range job.Keyed.Dealings {
		reads.Go(func() (err error) {
			dealings[i], err = v.blob(ctx, [32]byte(dealing.Hash))
			return err
		})
	}
	return dealings, reads.Wait()
}

func (v *Verifier) shareVerifiers(ctx context.Context, job *api.Job, jobContext *bfv.Job, slices [][]byte) ([]*bfv.ShareVerifier, error) {
	keys, err := v.committeeKeys(ctx, job)
	if err != nil {
		return nil, err
	}
	verifiers := make([]*bfv.ShareVerifier, len(keys))
	for i, key := range keys {
		if verifiers[i], err = jobContext.NewShareVerifier(bfv.Digest(job.Keyed.KeyDigest), i+1, key, slices[i]); err != nil {
			return nil, err
		}
	}
	return verifiers, nil
}
