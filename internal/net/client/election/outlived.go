package election

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A poll's details go when its own retention ends. For one that was cancelled or closed early, that can be while its
// election is still open, or a like one that was launched in its place. Only its request is then left to go by.

// hasOutlived is given the error of reading a poll's details. It takes no gateway's word that they are gone before their time.
func hasOutlived(c *client.Client, job *api.Job, err error) bool {
	return api.ReasonOf(err) == api.Reason_REASON_GONE && client.Outlived(c.Genesis(), job)
}

// An Outlived is a poll with no details, and the nonce of its request.
type Outlived struct {
	*api.Job
	Nonce []byte
}

// PlaceOutlived gives a poll to each contest that has none. It is given them by rising number.
//
// A request's nonce names its election and its place. Version 4.0's do not, but a launch goes in the ballot's order. So if the election's
// earliest known poll is 12, for its second contest, the first contest's is the last like it before 12, and the third's is the first like it after 12.
func (e *Election) PlaceOutlived(polls []Outlived) {
	var earliest Contest
	for _, contest := range e.Contests {
		if contest.Job != nil && (earliest.Job == nil || contest.Job.Id < earliest.Job.Id) {
			earliest = contest
		}
	}
	for place, contest := range e.Contests {
		if contest.Job != nil {
			continue
		}
		like, at := e.likeWith(polls, place, records.ContestNote(e.message, place)), 0
		if like == nil {
			like = e.likeWith(polls, place, nil)
			at, _ = slices.BinarySearchFunc(like, earliest.Job.GetId(), func(job *api.Job, id uint64) int { return cmp.Compare(job.Id, id) })
			if place < earliest.Place {
				at--
			}
		}
		for at >= 0 && at+1 < len(like) && neverOpened(like[at]) {
			at++
		}
		if at >= 0 && at < len(like) {
			e.Contests[place].Job, e.Contests[place].Outlived = like[at], true
			e.Contests[place].Details = &api.Details{Election: e.message, Contest: uint32(place)}
		}
	}
}

// likeWith returns the polls that are like a contest, and whose nonces have this note, or none if it is nil.
func (e *Election) likeWith(polls []Outlived, place int, note []byte) (like []*api.Job) {
	for _, poll := range polls {
		if e.PlaceOf(poll.Job) == place && bytes.Equal(records.NoteIn(poll.Nonce), note) {
			like = append(like, poll.Job)
		}
	}
	return like
}

// outlivedAmong reads a nonce only where a contest has no poll.
func (e *Election) outlivedAmong(ctx context.Context, c *client.Client, jobs []*api.Job) (polls []Outlived, _ error) {
	for _, job := range jobs {
		if place := e.PlaceOf(job); place >= 0 && e.Contests[place].Job == nil && client.Outlived(c.Genesis(), job) {
			nonce, err := organising.New(c).RequestNonce(ctx, job.Id)
			if err != nil {
				return nil, err
			}
			polls = append(polls, Outlived{job, nonce[:]})
		}
	}
	return polls, nil
}
