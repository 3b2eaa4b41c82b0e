package pollcmd

import (
	"bytes"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

// The ledger refuses control characters, but a list or an archive is unproven.
func TestStrangersTextCannotCommandTheTerminal(t *testing.T) {
	const hostile = "a\x1b[2J\r\n\t\u009b\u202ez"
	job := &api.Job{Requested: &api.Requested{Spec: &api.JobSpec{
		Title:     hostile,
		Questions: []*api.Question{{Text: hostile, Options: []string{hostile}, Max: 1}},
	}}}
	result := &observing.Result{Job: job, Questions: []observing.QuestionResult{{Totals: []int64{1}}}}
	for _, v := range []command.View{
		newPollView(job),
		resultview.List{resultview.Summarize(job)},
		resultview.New(result),
		command.Judge(api.Refuse(api.Reason_REASON_MALFORMED, "%s", hostile)),
	} {
		var text bytes.Buffer
		v.WriteText(&text)
		shown := strings.Replace(text.String(), "�; �", "���", 1) // an error's lines are joined
		if strings.ContainsAny(shown, "\x1b\r\u009b\u202e") || !strings.Contains(shown, "a�[2J�����z") {
			t.Errorf("%T printed %q", v, &text)
		}
	}
}
