package election

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Seek returns the election on a roll that has this nonce, or nil. It is for a caller who may have an old copy of a [Journal], or none.
// It passes over the polls that the caller knows to be others, and cannot find an election whose retention has ended.
func Seek(ctx context.Context, c *client.Client, requester ed25519.PublicKey, roll uint64, nonce records.Nonce, others []uint64) (*Election, error) {
	listed, err := client.Ask(ctx, c, client.OfTwo(func(ctx context.Context, g *client.Gateway) (ids []uint64, _ error) {
		for request := (&api.ListJobsRequest{Requester: requester}); ; {
			page, err := client.PageFrom(ctx, g, request)
			if err != nil {
				return nil, err
			}
			for _, job := range page.GetJobs() {
				if job.GetId() < roll || len(ids) == mostCandidates {
					return ids, nil
				}
				if MayBePart(job) && job.Spec().Roll == roll && !slices.Contains(others, job.Id) {
					ids = append(ids, job.Id)
				}
			}
			if request.Before = page.GetNext(); request.Before == 0 {
				return ids, nil
			}
		}
	}, func(a, b []uint64) []uint64 { return slices.Concat(a, b) }))
	for len(listed) > 0 && err == nil {
		var e *Election
		seen := listed[:1:1]
		e, err = Find(ctx, c, seen[0])
		if _, standsAlone := errors.AsType[NoElectionError](err); standsAlone || api.ReasonOf(err) == api.Reason_REASON_GONE {
			err = nil
		} else if err == nil && e.Roll == roll && bytes.Equal(e.message.Nonce, nonce[:]) {
			return e, nil
		} else if err == nil {
			seen = append(seen, e.Polls()...)
		}
		listed = slices.DeleteFunc(slices.Clone(listed), func(id uint64) bool { return slices.Contains(seen, id) })
	}
	return nil, err
}
