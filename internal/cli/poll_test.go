package cli

import (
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
