package cli

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
)

// The ledger refuses control characters, but a list or an archive is unproven.
func TestStrangersTextCannotCommandTheTerminal(t *testing.T) {
	const hostile = "a\x1b[2J\r\n\t\u009b\u202ez"
	job := &api.Job{Requested: &api.Requested{Spec: &api.JobSpec{
		Title:     hostile,
		Questions: []*api.Question{{Text: hostile, Options: []string{hostile}, Max: 1}},
	}}}
	result := &client.Result{Job: job, Questions: []client.QuestionResult{{Totals: []int64{1}}}}
	for _, v := range []view{
		newPollView(job),
		listView{summarize(job)},
		newResultView(result),
		judge(api.Refuse(api.Reason_REASON_MALFORMED, "%s", hostile)),
	} {
		var text bytes.Buffer
		v.writeText(&text)
		if strings.ContainsAny(text.String(), "\x1b\r\u009b\u202e") || !strings.Contains(text.String(), "a�[2J�����z") {
			t.Errorf("%T printed %q", v, &text)
		}
	}
}

func TestParseAnswer(t *testing.T) {
	food := questionView{Options: []string{"Soup", "Fish, chips", "Salad"}}
	numbers := questionView{Options: []string{"2", "4", "3", "None"}}
	scores := questionView{Options: []string{"a", "b"}, Score: 5}
	for _, test := range []struct {
		question questionView
		text     string
		want     client.Answer // nil for an error
	}{
		{food, "soup", client.Answer{0}},
		{food, "3, Soup", client.Answer{2, 0}},
		{food, "Fish, chips", client.Answer{1}},
		{food, "none", client.Answer{}},
		{food, "0", nil},
		{food, "4", nil},
		{food, "", nil},
		{numbers, "2", nil},
		{numbers, "#2", client.Answer{1}},
		{numbers, "3", client.Answer{2}},
		{numbers, "none", client.Answer{3}},
		{scores, "5,0", client.Answer{5, 0}},
		{scores, "a", nil},
	} {
		got, err := test.question.parseAnswer(test.text)
		if (err != nil) != (test.want == nil) || (err == nil && !slices.Equal(got, test.want)) {
			t.Errorf("%q of %v: got %v, %v; want %v", test.text, test.question.Options, got, err, test.want)
		}
	}
}

func TestRanges(t *testing.T) {
	if got := ranges([]uint32{0, 1, 2, 5, 7, 8}); got != "0-2, 5, 7-8" {
		t.Errorf("got %q", got)
	}
}
