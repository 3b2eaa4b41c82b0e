package verify

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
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

// A Payer runs a reading of dealings in a client's turn, and charges that client for the bytes.
// Such readings stay out of the pool, where they could keep every proof from being checked.
type Payer func(ctx context.Context, read func() (bytes int, err error)) error

// paidFor returns what a cache has for a job. To fill it is the payer's work. That begins only
// when its turn has come, so nobody who needs the same waits for a client's turn.
func paidFor[V any](ctx context.Context, v *Verifier, c *cache.Cache[uint64, V], job *api.Job, pay Payer, load func(context.Context, *api.Job, *bfv.Job) (V, int, error)) (V, error) {
	value, kept := c.Peek(job.Id)
	if kept {
		return value, nil
	}
	err := pay(ctx, func() (bytes int, err error) {
		value, err = c.Get(ctx, job.Id, func() (V, int, error) {
			ctx, cancel := detach(ctx)
			defer cancel()
			jobContext, err := v.context(ctx, job)
			if err != nil {
				return value, 0, err
			}
			bytes = len(job.Keyed.Dealings) * jobContext.Params().MaxDealingSize()
			return load(ctx, job, jobContext)
		})
		return bytes, err
	})
	return value, err
}

// Slices returns every member's part of a keyed job's summed dealings.
func (v *Verifier) Slices(ctx context.Context, job *api.Job, pay Payer) ([][]byte, error) {
	sum, err := paidFor(ctx, v, v.slices, job, pay, func(ctx context.Context, job *api.Job, jobContext *bfv.Job) (*summed, int, error) {
		return v.sum(ctx, job, jobContext, func(work func() error) error { return work() })
	})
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

// IsPrepared reports whether a job's shares can be checked without its dealings being read.
func (v *Verifier) IsPrepared(job uint64) bool {
	sum, kept := v.slices.Peek(job)
	return (kept && sum.verifiers != nil) || v.spill.has(job)
}

func (v *Verifier) plainVerifier(ctx context.Context, job *api.Job, member int) (*bfv.ShareVerifier, error) {
	if _, kept := v.slices.Peek(job.Id); !kept {
		if verifier := v.spill.verifier(job.Id, member); verifier != nil {
			return verifier, nil
		}
	}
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

// summed is for the checking of a member's anchor or share.
func (v *Verifier) summed(ctx context.Context, job *api.Job) (*summed, error) {
	return v.slices.Get(ctx, job.Id, func() (*summed, int, error) {
		ctx, cancel := detach(ctx)
		defer cancel()
		jobContext, err := v.context(ctx, job)
		if err != nil {
			return nil, 0, err
		}
		return v.sum(ctx, job, jobContext, func(work func() error) error {
			return v.pool.DoFor(ctx, sched.Urgent, time.UnixMilli(job.EndsMs()), job.Id, work)
		})
	})
}

// sum gives compute all its arithmetic, and nothing that may wait for another node.
func (v *Verifier) sum(ctx context.Context, job *api.Job, jobContext *bfv.Job, compute func(func() error) error) (_ *summed, size int, err error) {
	var keys []*bfv.OperatorKey // one for each verifier that is wanted
	switch {
	case job.Stage.Final():
	case jobContext.Params().Version == bfv.V2:
		keys, err = v.committeeKeys(ctx, job)
	default: // a later share rests on its slice alone
		keys = make([]*bfv.OperatorKey, len(job.Drawn.Committee))
	}
	sum := new(summed)
	take := func(slices [][]byte) (err error) {
		sum.slices = slices
		for i := 0; slices != nil && i < len(keys) && err == nil; i++ {
			var verifier *bfv.ShareVerifier
			verifier, err = jobContext.NewShareVerifier(bfv.Digest(job.Keyed.KeyDigest), i+1, keys[i], slices[i])
			sum.verifiers = append(sum.verifiers, verifier)
		}
		return err
	}
	if err == nil && v.spill.has(job.Id) {
		err = compute(func() error { return take(v.spill.get(job.Id)) })
	}
	if err != nil || sum.slices != nil {
		return sum, sum.size(), err
	}
	err = v.withDealings(ctx, job, jobContext.Params(), func(dealings [][]byte) error {
		return compute(func() error {
			slices, err := jobContext.Params().SumSlices(dealings)
			return cmp.Or(err, take(slices))
		})
	})
	if err == nil && !job.Stage.Final() && v.slices.Bytes() > sliceBudget/2 {
		kept := sum.verifiers
		if jobContext.Params().Version == bfv.V2 {
			kept = nil // each would keep an epoch key in memory
		}
		v.spill.put(job.Id, sum.slices, kept...)
	}
	return sum, sum.size(), err
}

// withDealings bounds how many are in memory, though thousands of polls may close unprepared.
func (v *Verifier) withDealings(ctx context.Context, job *api.Job, params *bfv.Params, use func([][]byte) error) error {
	bytes := min(int64(len(job.Keyed.Dealings)*params.MaxDealingSize()), summingBudget)
	if err := v.summing.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer v.summing.Release(bytes)
	dealings, err := v.readDealings(ctx, job)
	if err != nil {
		return err
	}
	return use(dealings)
}

func (v *Verifier) readDealings(ctx context.Context, job *api.Job) ([][]byte, error) {
	dealings := make([][]byte, len(job.Keyed.Dealings))
	reads, ctx := errgroup.WithContext(ctx)
	for i, dealing := range job.Keyed.Dealings {
		reads.Go(func() (err error) {
			dealings[i], err = v.dealing(ctx, job, dealing)
			return err
		})
	}
	return dealings, reads.Wait()
}
