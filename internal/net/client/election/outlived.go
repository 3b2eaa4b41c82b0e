package election

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// A poll's details go when its own retention ends. For one that was cancelled or closed early, that can be while its
// election is still open, or a like one that was launched in its place. Only its request is then left to go by.

// hasOutlived is given the error of reading a poll's details. It takes no gateway's word that they are gone before their time.
func hasOutlived(c *client.Client, job *api.Job, err error) bool {
	return api.ReasonOf(err) == api.Reason_REASON_GONE && client.Outlived(c.Genesis(), job)
}

// PlaceOutlived gives a poll to each contest that has none. It is given polls with no details, by rising number.
//
// A launch goes in the ballot's order. So if the election's earliest known poll is 12, for its second contest, the first
// contest's is the last like it before 12, and the third's is the first like it after 12. Other elections' lie further out.
func (e *Election) PlaceOutlived(jobs []*api.Job) {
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
		like := slices.DeleteFunc(slices.Clone(jobs), func(job *api.Job) bool { return e.PlaceOf(job) != place })
		at, _ := slices.BinarySearchFunc(like, earliest.Job.GetId(), func(job *api.Job, id uint64) int { return cmp.Compare(job.Id, id) })
		if place < earliest.Place {
			at--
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
