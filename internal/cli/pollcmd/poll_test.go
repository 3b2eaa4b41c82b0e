package pollcmd

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestWatchShowsALineOnlyOnce(t *testing.T) {
	voting, shown := api.Stage_STAGE_VOTING, shownProgress{}
	for _, step := range []struct {
		what string
		job  *api.Job
		want bool
	}{
		{"the first record", &api.Job{Id: 1, Stage: voting}, true},
		{"an anchor", &api.Job{Id: 1, Stage: voting, Anchors: []*api.Anchor{{}}}, false},
		{"another poll", &api.Job{Id: 2, Stage: voting}, true},
		{"a ballot", &api.Job{Id: 1, Stage: voting, Turnout: &api.Turnout{Ballots: 1}}, true},
		{"the end", &api.Job{Id: 1, Stage: api.Stage_STAGE_FAILED}, true},
	} {
		if got := shown.isNews(step.job); got != step.want {
			t.Errorf("%s: news is %v", step.what, got)
		}
	}
	if len(shown) != 1 {
		t.Errorf("%d polls are remembered, and one is open", len(shown))
	}
}

func TestShowWarnsBeforeTooFewMembersCanDecrypt(t *testing.T) {
	job := &api.Job{
		Stage:     api.Stage_STAGE_VOTING,
		Requested: &api.Requested{Spec: &api.JobSpec{Committee: 11, Threshold: 6}},
		Drawn:     new(api.Drawn),
	}
	for range 11 {
		job.Drawn.Committee = append(job.Drawn.Committee, &api.Member{Operator: make([]byte, 32)})
	}
	for lost, want := range map[int]string{
		1: "10 of 11 are present with their keys; it takes 6",
		3: "Warning: 3 members can no longer decrypt. The poll will fail if it loses 3 more members.",
		6: "Warning: 6 members can no longer decrypt, which leaves too few.",
	} {
		job.Lost = []uint32{1, 2, 3, 4, 5, 6}[:lost]
		var text strings.Builder
		v := newPollView(job)
		v.setAway(job, []uint32{1}) // which has lost its key too, and counts once
		v.WriteText(&text)
		if got := text.String(); !strings.Contains(got, want) || strings.Contains(got, "Warning") != (lost > 1) {
			t.Errorf("with %d lost, want %q in:\n%s", lost, want, got)
		}
	}
}

func TestMembersWhoAreAwayAreNotCountedAsAbleToDecrypt(t *testing.T) {
	job := &api.Job{Stage: api.Stage_STAGE_VOTING, Requested: &api.Requested{Spec: &api.JobSpec{Committee: 5, Threshold: 3}}, Drawn: new(api.Drawn), Lost: []uint32{1}}
	for range 5 {
		job.Drawn.Committee = append(job.Drawn.Committee, &api.Member{Operator: make([]byte, 32)})
	}
	v := newPollView(job)
	if v.setAway(job, []uint32{1, 2, 3}); v.CanDecrypt != 2 {
		t.Errorf("three of five are away, and can_decrypt is %d", v.CanDecrypt)
	}
}
