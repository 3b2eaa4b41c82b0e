package holds

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// unanchored adds polls of one ballot that close at the epoch, and whose seven shares have no anchors.
func unanchored(jobs []*api.Job, count int, window time.Duration) []*api.Job {
	for range count {
		spec := &api.JobSpec{ClosesMs: epoch.UnixMilli(), DecryptWindowMs: window.Milliseconds(), Threshold: 7}
		requested := &api.Requested{Spec: spec, Gateways: []*api.Gateway{{Key: a[:]}}}
		jobs = append(jobs, &api.Job{Id: uint64(len(jobs) + 1), Requested: requested, Turnout: &api.Turnout{Ballots: 1}})
	}
	return jobs
}

// pressedAt is what a replica answers the gateway, so long after the close.
func pressedAt(after time.Duration, jobs []*api.Job, gateway Key) []uint64 {
	l, now := New(Config{Signers: 2}), epoch.Add(after)
	l.Tick(now, View{Voting: jobs, Gateways: []Key{a, b}, InTouch: true})
	return l.Pressed(l.Heard(now, gateway))
}

// everPressed gathers that over the first half minute.
func everPressed(jobs []*api.Job, gateway Key) (ids []uint64) {
	for after := time.Duration(0); after < 30*time.Second; after += time.Second {
		ids = append(ids, pressedAt(after, jobs, gateway)...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func TestAnOverloadIsPressedAfterItsClose(t *testing.T) {
	jobs := unanchored(nil, 300, time.Minute)
	for _, after := range []time.Duration{-time.Hour, -time.Millisecond, 0} {
		if got := pressedAt(after, jobs, a); len(got) > 0 {
			t.Errorf("%v after the close, it presses for %v", after, got)
		}
	}
	if got := everPressed(jobs, a); len(got) < len(jobs)/2 {
		t.Errorf("it presses for only %d of %d", len(got), len(jobs))
	}
	if got := everPressed(jobs, b); len(got) > 0 {
		t.Errorf("a gateway that holds none of them is pressed for %v", got)
	}
}

func TestNoPollIsPressedWhoseTallyGainsNothing(t *testing.T) {
	each := func(change func(*api.Job)) []*api.Job {
		jobs := unanchored(nil, 300, time.Minute)
		for _, job := range jobs {
			change(job)
		}
		return jobs
	}
	for name, jobs := range map[string][]*api.Job{
		"a few polls":     unanchored(nil, 5, time.Minute),
		"anchored polls":  each(func(job *api.Job) { job.Anchors = make([]*api.Anchor, 9) }),
		"too few ballots": each(func(job *api.Job) { job.Spec().MinBallots = 2 }),
		"no ballot":       each(func(job *api.Job) { job.Turnout = nil }),
		"released":        each(func(job *api.Job) { job.Holds = []*api.Hold{{Release: new(api.Release)}} }),
	} {
		if got := everPressed(jobs, a); len(got) > 0 {
			t.Errorf("%s: it presses for %v", name, got)
		}
	}
}

func TestAPollThatHasItsAnchorsIsNotPressedWithTheRest(t *testing.T) {
	jobs := unanchored(nil, 300, time.Minute)
	jobs[0].Anchors = make([]*api.Anchor, 7)
	if slices.Contains(everPressed(jobs, a), 1) {
		t.Error("it is pressed")
	}
}

func TestAPollWithTimeToSpareIsNotPressedWithTheRest(t *testing.T) {
	jobs := unanchored(unanchored(nil, 1, time.Hour), 300, time.Minute)
	for _, after := range []time.Duration{20 * time.Second, time.Minute} {
		if slices.Contains(pressedAt(after, jobs, a), 1) {
			t.Errorf("it is pressed %v after its close", after)
		}
	}
}

// An organiser's own gateway can hold its polls for five minutes, at no cost to anybody's processors.
func TestPollsThatHaveADayToBeTalliedPressNoOther(t *testing.T) {
	jobs := unanchored(unanchored(nil, 1, time.Minute), 100, 24*time.Hour)
	for _, job := range jobs[1:] {
		job.Spec().ClosesMs -= time.Minute.Milliseconds()
		job.Requested.Gateways = []*api.Gateway{{Key: b[:]}}
	}
	if got := everPressed(jobs, a); len(got) > 0 {
		t.Errorf("it presses for %v", got)
	}
}
