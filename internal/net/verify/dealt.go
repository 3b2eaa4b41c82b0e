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
func (v *Verifier) DealtSlices(ctx context.Context, job *api.Job, member int, pay Payer) ([]*api.DealtSlice, error) {
	dealings, err := paidFor(ctx, v, v.dealings, job, pay, v.splitDealings)
	if err != nil {
		return nil, err
	}
	slices := make([]*api.DealtSlice, len(dealings))
	for i, dealing := range dealings {
		slices[i] = &api.DealtSlice{Slice: dealing.slices[member-1], Hashes: dealing.hashes}
	}
	return slices, nil
}

func (v *Verifier) splitDealings(ctx context.Context, job *api.Job, jobContext *bfv.Job) ([]dealt, int, error) {
	params := jobContext.Params()
	var dealings []dealt
	err := v.withDealings(ctx, job, params, func(whole [][]byte) error {
		for _, dealing := range whole {
			parts, err := params.SplitDealing(dealing)
			if err != nil {
				return err
			}
			dealings = append(dealings, dealt{slices: parts.Slices, hashes: records.SliceHashes(parts.Slices)})
		}
		return nil
	})
	return dealings, len(dealings) * params.MaxDealingSize(), err
}
