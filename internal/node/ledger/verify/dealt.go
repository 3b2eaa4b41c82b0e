package verify

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// dealt is one dealing's slices, and their hashes.
type dealt struct {
	slices [][]byte
	hashes []byte
}

// DealtSlices returns a member's slice of each of a keyed job's dealings.
func (v *Verifier) DealtSlices(ctx context.Context, job *api.Job, member int) ([]*api.DealtSlice, error) {
	dealings, err := v.dealings.Get(ctx, job.Id, func() (dealings []dealt, size int, err error) {
		ctx, cancel := detach(ctx)
		defer cancel()
		jobContext, err := v.context(ctx, job)
		if err != nil {
			return nil, 0, err
		}
		err = v.pool.Do(ctx, readingClass(job), func() (err error) {
			dealings, err = v.splitDealings(ctx, job, jobContext.Params())
			return err
		})
		return dealings, len(dealings) * jobContext.Params().MaxDealingSize(), err
	})
	if err != nil {
		return nil, err
	}
	slices := make([]*api.DealtSlice, len(dealings))
	for i, dealing := range dealings {
		slices[i] = &api.DealtSlice{Slice: dealing.slices[member-1], Hashes: dealing.hashes}
	}
	return slices, nil
}

func (v *Verifier) splitDealings(ctx context.Context, job *api.Job, params *bfv.Params) ([]dealt, error) {
	whole, err := v.readDealings(ctx, job)
	if err != nil {
		return nil, err
	}
	dealings := make([]dealt, len(whole))
	for i, dealing := range whole {
		parts, err := params.SplitDealing(dealing)
		if err != nil {
			return nil, err
		}
		dealings[i] = dealt{slices: parts.Slices, hashes: records.SliceHashes(parts.Slices)}
	}
	return dealings, nil
}
