package browsertest

import (
	"html"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// The page and the printed report each word their own headlines, and must agree.
func TestAHeadlineClaimsOnlyWhatItsQuestionDecides(t *testing.T) {
	t.Parallel()
	ask := func(text string, kind api.Question_Kind, most uint32, options string) *api.Question {
		return &api.Question{Text: text, Kind: kind, Max: most, Options: strings.Fields(options)}
	}
	const pick, budget, quadratic, ranking = api.Question_Kind(0), api.Question_KIND_BUDGET, api.Question_KIND_QUADRATIC, api.Question_KIND_RANKING
	cases := []struct {
		question *api.Question
		answers  [3]voting.Answer
		headline string
	}{
		{ask("Do you approve?", pick, 1, "Ada"), [3]voting.Answer{}, "Ada: 0 votes"},
		{ask("Who else?", pick, 1, "Bo Cy"), [3]voting.Answer{}, "No option got a vote"},
		{ask("The motion", pick, 1, "For Against Abstain"), [3]voting.Answer{{1}, {2}, {2}}, "For: 0 votes\nAgainst: 1 vote\nAbstain: 2 votes"},
		{ask("Pick two auditors", pick, 2, "Cy Bo Ada"), [3]voting.Answer{{1, 2}, {1, 2}, {0, 2}}, "Ada: 3 votes\nBo: 2 votes"},
		{ask("Pick two tellers", pick, 2, "Ada Bo Cy Dee"), [3]voting.Answer{{0, 1}, {0, 2}, {0}}, "Ada: 3 votes\nBo: 1 vote\nCy: 1 vote"},
		{ask("Which day?", pick, 1, "Mon Tue Wed Thu"), [3]voting.Answer{{3}, {3}, {1}}, "Thu: 2 votes\nTue: 1 vote"},
		{ask("Which streets?", pick, 9, "a b c d e f g h i j"), [3]voting.Answer{{0, 1, 2, 3, 4, 5, 6, 7, 8}}, "9 of 10 options got votes"},
		{ask("Share out 10", budget, 10, "Park Pool Road Roof"), [3]voting.Answer{{5, 5, 0, 0}, {9, 0, 1, 0}, {10, 0, 0, 0}}, "3 of 4 options got a share"},
		{ask("What matters?", quadratic, 4, "Cars Noise"), [3]voting.Answer{{-1, -1}, {0, -2}, {0, 0}}, "Cars: -1\nNoise: -3"},
		{ask("What else?", quadratic, 4, "Air Bins Cats Dogs"), [3]voting.Answer{{0, 2, 0, 0}, {-1, 1, 0, 1}, {0, 0, 0, 0}}, "Bins: +3\nDogs: +1"},
		{ask("Who should chair?", ranking, 0, "Zoë Bo"), [3]voting.Answer{{1, 2}, {1, 2}, {2, 1}}, "Zoë"},
	}
	browser, n := startBrowser(t), startNetwork(t, "standard", 3, 1)
	spec := &api.JobSpec{Title: "Annual meeting", Committee: 3, Threshold: 2, MaxVoters: 3, MinBallots: 3, ClosesMs: time.Now().Add(briefly).UnixMilli()}
	var ballots [3][]voting.Answer
	var want []string
	for _, c := range cases {
		spec.Questions, want = append(spec.Questions, c.question), append(want, c.headline)
		for voter, answer := range c.answers {
			ballots[voter] = append(ballots[voter], answer)
		}
	}
	poll := n.open(t, spec)
	for voter, answers := range ballots {
		made, err := poll.Make(n.pass(poll, uint32(voter)), answers)
		must(t, err)
		_, err = voting.New(n.client).Cast(t.Context(), made.Data)
		must(t, err)
	}
	n.awaitResult(t, poll)

	page := browser.open(t, desktop, n.gateway+"/results/1")
	page.await("#answers", "")
	if diff := cmp.Diff(want, evaluate[[]string](page, `[...document.querySelectorAll(".answer")].map(e => e.textContent)`)); diff != "" {
		t.Errorf("the page's headlines:\n%s", diff)
	}
	page.inspectAtBothWidths("headlines")
	var printed []string
	for _, rest := range strings.Split(n.cli(t, "results", "1", "--html"), "<dd>")[1:] {
		headline, _, _ := strings.Cut(rest, "</dd>")
		printed = append(printed, html.UnescapeString(headline))
	}
	if diff := cmp.Diff(want, printed); diff != "" {
		t.Errorf("the report's headlines:\n%s", diff)
	}

	saved, err := os.ReadFile(browser.open(t, desktop, n.gateway+"/polls/1").download("#csv", "poll-1-result.csv"))
	must(t, err)
	for _, table := range []string{string(saved), n.cli(t, "results", "1", "--csv")} {
		wantAll(t, table, "\ufeffquestion,", ",group,Borda points,above option 1 (Zoë),above option 2 (Bo),ballots,weight\n", "Who should chair?,Zoë,2,,,,,1,0 2,,2,,2,3,3\n")
	}
}
