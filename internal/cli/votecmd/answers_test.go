package votecmd

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

func TestParseAnswer(t *testing.T) {
	food := resultview.Question{Options: []string{"Soup", "Fish, chips", "Salad"}}
	motion := resultview.Question{Kind: "motion", Options: []string{"Sell", "Keep", "Abstain"}}
	numbers := resultview.Question{Options: []string{"2", "4", "3", "None"}}
	marked := resultview.Question{Options: []string{"Neither", "#1", "#2", "2"}}
	twins := resultview.Question{Options: []string{"Lee", "Lee", "Yes", "YES"}}
	ask := func(q *api.Question) resultview.Question {
		return resultview.Questions(&api.JobSpec{Questions: []*api.Question{q}})[0]
	}
	scores := ask(&api.Question{Kind: api.Question_KIND_SCALE, Options: []string{"a", "b"}, Max: 5})
	labelled := ask(&api.Question{Kind: api.Question_KIND_SCALE, Max: 2, Labels: []string{"1", "2", "Yes, very"}, Optional: true})
	ranked := ask(&api.Question{Kind: api.Question_KIND_RANKING, Options: []string{"a", "b=c", "d"}, Ties: true})
	strict := ask(&api.Question{Kind: api.Question_KIND_BORDA, Options: []string{"a", "b"}})
	for _, test := range []struct {
		question resultview.Question
		text     string
		want     voting.Answer // nil for an error
	}{
		{motion, "against", voting.Answer{1}},
		{motion, "sell", voting.Answer{0}},
		{food, "against", nil},
		{food, "soup", voting.Answer{0}},
		{food, "3, Soup", voting.Answer{2, 0}},
		{food, "Fish, chips", voting.Answer{1}},
		{food, "none", voting.Answer{}},
		{food, "0", nil},
		{food, "4", nil},
		{food, "", nil},
		{numbers, "2", nil},
		{numbers, "#2", voting.Answer{1}},
		{numbers, "3", voting.Answer{2}},
		{numbers, "none", nil}, // which is also a blank answer
		{numbers, "#4", voting.Answer{3}},
		{marked, "#1", nil},
		{marked, "#2", nil},
		{marked, "1", voting.Answer{0}},
		{marked, "##2", voting.Answer{1}},
		{marked, "#3", voting.Answer{2}},
		{twins, "Lee", nil},
		{twins, "2", voting.Answer{1}},
		{twins, "yes", nil},
		{twins, "YES", voting.Answer{3}},
		{scores, "5,0", voting.Answer{5, 0}},
		{scores, "a", nil},
		{scores, "none,1", nil},
		{labelled, "yes, very", voting.Answer{2}},
		{labelled, "1", nil},
		{labelled, "#1", voting.Answer{1}},
		{labelled, "none", voting.Answer{voting.NoAnswer}},
		{labelled, "-1", nil},
		{ranked, "d=a, b=c", voting.Answer{1, 3, 1}},
		{ranked, "2", voting.Answer{voting.NoAnswer, 1, voting.NoAnswer}},
		{ranked, "a,1", nil},
		{strict, "b,a", voting.Answer{2, 1}},
		{strict, "a=b", nil},
		{strict, "none", nil},
	} {
		got, err := parseAnswer(test.question, test.text)
		if (err != nil) != (test.want == nil) || (err == nil && !slices.Equal(got, test.want)) {
			t.Errorf("%q of %v: got %v, %v; want %v", test.text, test.question.Options, got, err, test.want)
		}
	}
}

// Whatever the options and labels are called, each can be chosen, and the hint for a doubtful answer says how.
func TestADoubtfulAnswersHintCanBeFollowed(t *testing.T) {
	names := []string{"#2", "##2", "2", "#1", "1"}
	scale := &api.Question{Kind: api.Question_KIND_SCALE, Min: 1, Max: 5, Labels: names}
	for first, q := range resultview.Questions(&api.JobSpec{Questions: []*api.Question{{Options: names, Min: 1, Max: 1}, scale}}) {
		for i, name := range names {
			got, err := parseAnswer(q, name)
			if err != nil {
				_, hint, _ := strings.Cut(err.Error(), `write "`)
				spelling, _, _ := strings.Cut(hint, `"`)
				got, err = parseAnswer(q, spelling)
			}
			if err != nil || !slices.Equal(got, voting.Answer{first + i}) {
				t.Errorf("%q of a %s: got %v, %v", name, q.Kind, got, err)
			}
		}
	}
}

func TestNoneIsNotGuessedWhereItIsAlsoALabel(t *testing.T) {
	scale := &api.Question{Kind: api.Question_KIND_SCALE, Max: 2, Labels: []string{"None", "Some", "Much"}, Optional: true}
	q := resultview.Questions(&api.JobSpec{Questions: []*api.Question{scale}})[0]
	if got, err := parseAnswer(q, "none"); err == nil || !strings.Contains(err.Error(), `"#0" or "#none"`) {
		t.Errorf("got %v, %v", got, err)
	}
	for text, want := range map[string]int{"#0": 0, "#none": voting.NoAnswer} {
		if got, err := parseAnswer(q, text); err != nil || got[0] != want {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
}

func TestNoneIsNotGuessedWhereItIsAlsoAnOption(t *testing.T) {
	options := []string{"Ada", "None"}
	views := resultview.Questions(&api.JobSpec{Questions: []*api.Question{
		{Options: options, Max: 1}, {Options: options, Kind: api.Question_KIND_RANKING, Ties: true}, {Options: options, Min: 1, Max: 1},
	}})
	for i, blank := range []voting.Answer{{}, {voting.NoAnswer, voting.NoAnswer}} {
		if got, err := parseAnswer(views[i], "none"); err == nil || !strings.Contains(err.Error(), `"#2" or "#none"`) {
			t.Errorf("question %d: got %v, %v", i+1, got, err)
		}
		if got, err := parseAnswer(views[i], "#none"); err != nil || !slices.Equal(got, blank) {
			t.Errorf("question %d: #none is %v, %v", i+1, got, err)
		}
	}
	if got, err := parseAnswer(views[2], "none"); err != nil || !slices.Equal(got, voting.Answer{1}) {
		t.Errorf("where no answer is blank, got %v, %v", got, err)
	}
}
