package watch

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

// A committee is 2 of 6, whose dealers were members 5 and 6. So they give shares in the order 5, 6, 1, 2, 3, 4.
type committee struct {
	hub      *Hub
	watchers []*Watcher
}

func newCommittee(t *testing.T, mayWait bool, sealed int) *committee {
	c := &committee{hub: NewHub()}
	for id := range sealed {
		c.hub.Publish(Position{}, []Update{{Job: &api.Job{Id: uint64(id + 2), Stage: api.Stage_STAGE_VOTING, Sealed: new(api.Sealed)}}})
	}
	c.publish(api.Stage_STAGE_VOTING, nil)
	for member := range byte(6) {
		c.watchers = append(c.watchers, watcher(t, c.hub, Filter{Operator: []byte{member + 1}, MayWait: mayWait}))
	}
	return c
}

func (c *committee) publish(stage api.Stage, edit func(*api.Job)) {
	job := &api.Job{
		Id: 1, Stage: stage, Requested: &api.Requested{Spec: &api.JobSpec{Threshold: 2}},
		Drawn: new(api.Drawn), Keyed: &api.Keyed{Dealings: []*api.Dealing{{Member: 5}, {Member: 6}}},
	}
	for member := range byte(6) {
		job.Drawn.Committee = append(job.Drawn.Committee, &api.Member{Operator: []byte{member + 1}})
	}
	if edit != nil {
		edit(job)
	}
	c.hub.Publish(Position{}, []Update{{Job: job, Total: []byte("total")}})
}

func (c *committee) expectWoken(t *testing.T, when string, want ...int) {
	t.Helper()
	var woken []int
	for i, w := range c.watchers {
		if len(w.now) > 0 {
			if updates, _, _ := w.take(); len(updates) == 1 && updates[0].Total != nil {
				woken = append(woken, i+1)
			}
		}
	}
	if !slices.Equal(woken, want) {
		t.Errorf("%s, members %v are woken, and not %v", when, woken, want)
	}
}

func TestSparesHearOfATotalOnlyWhenTheyMayBeNeeded(t *testing.T) {
	const decrypting = api.Stage_STAGE_DECRYPTING
	c := newCommittee(t, true, longLine)
	c.hub.SetRush(true)
	c.publish(decrypting, nil)
	c.expectWoken(t, "with a long line", 5, 6)
	c.publish(decrypting, func(job *api.Job) { job.Shares = []*api.Share{{Member: 5}} })
	c.expectWoken(t, "once a share is logged without the rest", 1, 2)
	c.hub.CallSpares(c.hub.Benched()[0].Id)
	if c.expectWoken(t, "when it is stuck", 3, 4); len(c.hub.Benched()) > 0 {
		t.Error("the job is still benched")
	}

	c = newCommittee(t, true, longLine-1)
	c.hub.SetRush(true)
	c.publish(decrypting, nil)
	c.expectWoken(t, "at the end of a line", 1, 2, 5, 6)
	c.publish(decrypting, func(job *api.Job) { job.Lost = []uint32{5} })
	c.expectWoken(t, "after a loss", 3, 4)

	c = newCommittee(t, true, longLine)
	c.hub.SetRush(true)
	c.publish(decrypting, nil)
	c.publish(api.Stage_STAGE_FAILED, nil)
	if c.expectWoken(t, "at a failure", 1, 2, 3, 4, 5, 6); len(c.hub.Benched()) > 0 {
		t.Error("a job that has ended is benched")
	}

	c = newCommittee(t, true, longLine)
	c.publish(decrypting, nil)
	c.expectWoken(t, "with no rush", 1, 2, 3, 4, 5, 6)

	c = newCommittee(t, false, longLine)
	c.hub.SetRush(true)
	c.publish(decrypting, nil)
	c.expectWoken(t, "if they may not wait", 1, 2, 3, 4, 5, 6)
	c.hub.CallSpares(1)
	c.expectWoken(t, "and then at a call")
}
