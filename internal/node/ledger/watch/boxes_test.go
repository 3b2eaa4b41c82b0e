package watch

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func atBoxes(edit func(*api.Job)) func(*api.Job) {
	return func(job *api.Job) {
		job.Edition, job.Spec().Version, job.DeadlineMs = genesis.FifthEdition, 3, leastTimeLeft.Milliseconds()
		if edit != nil {
			edit(job)
		}
	}
}

// newListeners is a committee in a rush, of which all but member 6 listen at boxes.
func newListeners(t *testing.T, sealed int, told bool) *committee {
	c := newCommittee(t, true, sealed)
	c.hub.SetTellers([]bool{true})
	c.hub.SetRush(true)
	for _, w := range c.watchers[:5] {
		if w.filter.ListensAtBoxes = true; told {
			w.take()
		}
	}
	return c
}

func (c *committee) expectHinted(t *testing.T, when string, want ...int) {
	t.Helper()
	var hinted []int
	for i, w := range c.watchers {
		if len(w.soon) > 0 && len(w.unsent) == 1 {
			hinted = append(hinted, i+1)
		}
	}
	if !slices.Equal(hinted, want) {
		t.Errorf("%s, members %v are soon to hear, and not %v", when, hinted, want)
	}
}

func TestMembersThatListenAtBoxesAreWokenOnlyWhenTheyAreWanted(t *testing.T) {
	const decrypting = api.Stage_STAGE_DECRYPTING
	c := newListeners(t, longLine, true)
	c.publish(decrypting, atBoxes(nil))
	c.expectWoken(t, "with a long line", 6)
	c.expectHinted(t, "with a long line", 1, 2, 3, 4, 5)
	c.hub.ReleaseSpares(1)
	c.expectWoken(t, "when it is only old")
	c.publish(api.Stage_STAGE_PUBLISHING, atBoxes(func(job *api.Job) { job.Shares = []*api.Share{{Member: 5}, {Member: 6}} }))
	c.expectWoken(t, "when it needs publishing", 5, 6)
	c.publish(api.Stage_STAGE_COMPLETE, atBoxes(nil))
	c.expectWoken(t, "at its end", 6)

	c = newListeners(t, longLine-1, true)
	c.publish(decrypting, atBoxes(nil))
	c.expectWoken(t, "at the end of a line", 1, 2, 6)
	c.hub.CallSpares(1)
	c.expectWoken(t, "when it is stuck", 3, 4)

	for when, edit := range map[string]func(*api.Job){
		"with little time left":        func(job *api.Job) { job.DeadlineMs-- },
		"after a loss":                 func(job *api.Job) { job.Lost = []uint32{4} },
		"in a shard that does not say": func(job *api.Job) { job.Requested.Shard = 1 },
		"for a poll of version 2":      func(job *api.Job) { job.Spec().Version = 0 },
	} {
		c = newListeners(t, longLine, true)
		c.publish(decrypting, atBoxes(edit))
		c.expectWoken(t, when, 5, 6)
	}

	c = newListeners(t, longLine, false)
	c.publish(decrypting, atBoxes(nil))
	c.expectWoken(t, "before they have been told to listen", 5, 6)
}
