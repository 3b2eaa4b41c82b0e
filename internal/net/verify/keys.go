package verify

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// MemberKeys returns the epoch keys of a job's members. It asks for all that it lacks at once, so that a reader can get them in one call.
func (v *Verifier) MemberKeys(ctx context.Context, job *api.Job) ([]*bfv.OperatorKey, error) {
	keys := make([]*bfv.OperatorKey, len(job.Drawn.Committee))
	var reads errgroup.Group
	for i, member := range job.Drawn.Committee {
		hash, kept := [32]byte(member.Key.Hash), false
		if keys[i], kept = v.keys.Peek(hash); !kept {
			reads.Go(func() (err error) {
				keys[i], err = v.operatorKey(ctx, hash)
				return err
			})
		}
	}
	return keys, reads.Wait()
}

func (v *Verifier) committeeKeys(ctx context.Context, job *api.Job) ([]*bfv.OperatorKey, error) {
	keys, err := v.MemberKeys(ctx, job)
	if err != nil {
		return nil, err
	}
	return records.SeatKeys(v.network.Profile, job.Spec(), keys)
}

func (v *Verifier) operatorKey(ctx context.Context, hash [32]byte) (*bfv.OperatorKey, error) {
	return v.keys.Get(ctx, hash, func() (*bfv.OperatorKey, int, error) {
		ctx, cancel := detach(ctx)
		defer cancel()
		data, err := v.blob(ctx, hash)
		if err != nil {
			return nil, 0, err
		}
		// This takes either form, since jobs of both versions share the cache. One of version 2 refuses a short key itself.
		key, err := bfv.ParseOperatorKeyFor(bfv.V3, v.network.Profile, data)
		return key, len(data), err
	})
}
