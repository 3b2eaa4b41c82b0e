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
// It passes over the polls that the caller knows to be others. Once the retention has ended, an election is known only by the
// hashes of its details, and so only if the draft, which may be nil, is still as it was launched.
func Seek(ctx context.Context, c *client.Client, requester ed25519.PublicKey, roll uint64, nonce records.Nonce, d *Draft, others []uint64) (*Election, error) {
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
	var outlived []*api.Job
	for len(listed) > 0 && err == nil {
		var e *Election
		seen := listed[:1:1]
		e, err = Find(ctx, c, seen[0])
		switch _, standsAlone := errors.AsType[NoElectionError](err); {
		case standsAlone:
			err = nil
		case api.ReasonOf(err) == api.Reason_REASON_GONE:
			if job, unread := c.Job(ctx, seen[0]); unread != nil || hasOutlived(c, job, err) {
				outlived, err = append(outlived, job), unread
			}
		case err != nil:
		case e.Roll == roll && bytes.Equal(e.message.Nonce, nonce[:]):
			return e, nil
		default:
			for _, contest := range e.Contests {
				if !contest.Outlived { // which might have been placed wrongly
					seen = append(seen, contest.Job.GetId())
				}
			}
		}
		listed = slices.DeleteFunc(slices.Clone(listed), func(id uint64) bool { return slices.Contains(seen, id) })
	}
	if err != nil || d == nil || len(outlived) == 0 {
		return nil, err
	}
	return d.launchedAmong(outlived, nonce)
}

// launchedAmong returns the election of those polls whose requests name the draft's very details, or nil if none does.
func (d *Draft) launchedAmong(jobs []*api.Job, nonce records.Nonce) (found *Election, _ error) {
	e, err := d.bind(nonce[:])
	if err != nil {
		return nil, err
	}
	for _, job := range jobs {
		if place := e.PlaceOf(job); place >= 0 && bytes.Equal(job.Spec().DetailsHash, d.Requests[place].Spec.DetailsHash) {
			if _, err := e.Add(job, d.Requests[place].Details); err != nil {
				return nil, err
			}
			found = e
		}
	}
	return found, nil
}
