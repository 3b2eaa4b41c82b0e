package resultview

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
)

func TestSignsOfShutOutVotersStandBesideTheMargin(t *testing.T) {
	job := &api.Job{Requested: &api.Requested{Spec: &api.JobSpec{Questions: []*api.Question{{Text: "Which?", Options: []string{"a", "b"}, Min: 1, Max: 1}}}}}
	for left, want := range map[uint64]bool{0: false, 12: true} {
		var text, report strings.Builder
		result := &observing.Result{Job: job, Questions: []observing.QuestionResult{{Totals: []int64{11, 9}}}, ShutOut: observing.ShutOut{LeftInLine: left}}
		New(result).WriteText(&text)
		err := WriteReport(&report, result)
		if err != nil || strings.Contains(report.String(), "shut out") != want || strings.Contains(report.String(), " is 2.") != want {
			t.Errorf("with %d left in line, the report is %v:\n%s", left, err, &report)
		}
		if strings.Contains(text.String(), "own counts: 12.") != want || strings.Contains(text.String(), `of "Which?" is 2.`) != want {
			t.Errorf("with %d left in line:\n%s", left, &text)
		}
	}
}
