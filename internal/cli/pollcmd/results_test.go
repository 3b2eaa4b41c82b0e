package pollcmd

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

// troubledResult is that of four ballots, in a poll that may have shut voters out.
func troubledResult(t *testing.T, spec *api.JobSpec, opened records.Opened) *observing.Result {
	turnout := &api.Turnout{Ballots: 4, Weight: 4}
	for range spec.Groups {
		turnout.Groups, turnout.GroupWeights = append(turnout.Groups, 2), append(turnout.GroupWeights, 2)
	}
	job := &api.Job{Requested: &api.Requested{Spec: spec}, Drawn: &api.Drawn{Beacon: &api.Beacon{Signature: []byte{0xab}}}, Final: &api.Final{Turnout: turnout}, Turnout: turnout}
	read, err := records.ReadOutcome(t.Context(), job, opened)
	if err != nil {
		t.Fatal(err)
	}
	return &observing.Result{Job: job, Questions: read.Questions, Decisions: read.Decisions, Groups: read.Groups, Precincts: opened.Precincts, ShutOut: observing.ShutOut{CutShort: true}}
}

func TestEveryFormOfAResultSaysWhatWasDecided(t *testing.T) {
	of := func(kind api.Question_Kind, most uint32, options ...string) []*api.Question {
		return []*api.Question{{Text: "Q", Kind: kind, Options: options, Min: min(most, 1), Max: most}}
	}
	motion := of(api.Question_KIND_MOTION, 1, "For", "Against", "Abstain")
	motion[0].Majority = &api.Question_Majority{Numerator: 4, Denominator: 5}
	ranking := of(api.Question_KIND_RANKING, 0, "Ada", "Bo")
	for name, test := range map[string]struct {
		spec      *api.JobSpec
		counts    []uint64
		text, csv string
	}{
		"below the quorum, with groups": {&api.JobSpec{Questions: ranking, Quorum: 7, Groups: []string{"N", "S"}}, []uint64{4, 2, 2}, "quorum was missed is 3.", "not met, so nothing is decided"},
		"a ranking by lot":              {&api.JobSpec{Questions: ranking, TiesByLot: true}, []uint64{2}, "broken by lot", "elected"},
		"a lot":                         {&api.JobSpec{Questions: ranking, TiesByLot: true}, []uint64{2}, "is 0.", "broken by lot"},
		"one vote short of a majority":  {&api.JobSpec{Version: 3, Questions: motion}, []uint64{3, 1, 0}, `would turn "Q" is 1.`, "shut out"},
	} {
		var text, csv strings.Builder
		v := resultview.New(troubledResult(t, test.spec, records.Opened{Counts: test.counts}))
		v.WriteText(&text)
		if err := v.WriteCSV(&csv); err != nil || !strings.Contains(text.String(), test.text) || strings.Contains(text.String(), "Ada wins") || !strings.Contains(csv.String(), test.csv) {
			t.Errorf("%s: %v\n%s\n%s", name, err, &text, &csv)
		}
	}

	var file, notes strings.Builder
	result := troubledResult(t, &api.JobSpec{Version: 3, Questions: of(api.Question_KIND_STV, 1, "Ada", "Bo"), TiesByLot: true}, records.Opened{Precincts: [][]records.Preferences{{{0}, {0}, {1}, {1}}}})
	err := printBLT(resultview.New(result), &command.Session{Out: &file, Notes: &notes}, result)
	if err != nil || !strings.Contains(notes.String(), "shut out") || !strings.Contains(notes.String(), "--lot ab") || !strings.HasPrefix(file.String(), "2 1") {
		t.Errorf("--blt: %v\n%s\n%s", err, &notes, &file)
	}
}
