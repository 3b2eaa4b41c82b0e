package resultview

import (
	"errors"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
)

func TestAReportAndItsCSVSayInWordsWhyAContestFailed(t *testing.T) {
	job := &api.Job{
		Id: 22, Stage: api.Stage_STAGE_FAILED, Final: &api.Final{Failure: api.Failure_FAILURE_TOO_FEW_BALLOTS},
		Requested: &api.Requested{Spec: &api.JobSpec{Title: "Seat", Paper: true}},
	}
	e := &election.Election{Contests: []election.Contest{{Job: job}}}
	v := NewElectionResult(e, []*observing.Result{nil}, &election.PartialError{Contests: e.Contests, Errors: []error{&client.FailedError{Job: job}}})
	var report, csv strings.Builder
	if err := errors.Join(v.WriteReport(&report), v.WriteCSV(&csv)); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{report.String(), csv.String()} {
		if !strings.Contains(text, "too few voted online") || strings.Contains(text, "TooFewBallots") {
			t.Errorf("it says:\n%s", text)
		}
	}
}
