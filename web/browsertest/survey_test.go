package browsertest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/web"
)

// survey has every kind of question, shuffled options, and groups.
func survey(open time.Duration) *api.JobSpec {
	spec := townMeeting(open)
	spec.Title, spec.Description = "Members' survey", "Five minutes, and nobody can see your answers.\nThe committee meets on 3 May."
	spec.Shuffle, spec.Groups, spec.GroupMinimum = true, []string{"North bank", "South bank", "The island"}, 2
	spec.Questions = []*api.Question{
		{Text: "Keep the winter ferry?", Description: "It cost 41,000 last year.", Options: []string{"Yes", "No"}, Min: 1, Max: 1},
		{Text: "The harbour is well run.", Kind: api.Question_KIND_SCALE, Min: 1, Max: 3, Labels: []string{"Disagree", "Neither", "Agree"}, Optional: true},
		{Text: "How are these?", Kind: api.Question_KIND_SCALE, Options: []string{"Lighting", "Benches"}, Max: 4, Labels: []string{"Poor", "", "", "", "Fine"}, Optional: true},
		{Text: "What would you pay for a mooring?", Kind: api.Question_KIND_NUMBER, Options: []string{"In summer", "In winter"}, Min: 10, Max: 500, Optional: true, Variance: true},
		{Text: "Share out next year's 100", Kind: api.Question_KIND_BUDGET, Options: []string{"Repairs", "Events", "Savings"}, Min: 100, Max: 100},
		{Text: "What matters to you?", Kind: api.Question_KIND_QUADRATIC, Options: []string{"A car park", "More trees"}, Max: 10},
		{Text: "Who should chair?", Kind: api.Question_KIND_RANKING, Options: []string{"Ada Okafor", "Bo Lindqvist", "Cyrus Haddad", "Dee Marsh"}, Ties: true},
		{Text: "Name the new boat", Kind: api.Question_KIND_BORDA, Options: []string{"Tern", "Petrel", "Eider"}},
	}
	return spec
}

var surveyAnswers = []voting.Answer{{0}, {3}, {1, -1}, {120, -1}, {60, 39, 1}, {-1, 3}, {2, -1, 1, 2}, {3, 1, 2}}

func (page *tab) typeIn(id, text string) {
	page.t.Helper()
	page.click("#" + id)
	page.do(chromedp.KeyEvent(text))
}

// answerSurvey gives surveyAnswers, with some mistakes on the way.
func (page *tab) answerSurvey() {
	page.t.Helper()
	page.click(input("q0", 0), input("q1-0", 3), input("q2-0", 1), input("q2-1", 2), "[name=q2-1][value=' ']")
	page.typeIn("q3-0", "1200")
	page.await("#q3-problem", "500")
	page.do(chromedp.KeyEvent(kb.Backspace))
	page.typeIn("q4-0", "60")
	page.typeIn("q4-1", "٣٩")
	more := func(id string) string { return fmt.Sprintf("#%s + button", id) }
	page.click(more("q4-2"), more("q4-2")) // the second finds nothing left
	page.click("button:has(+ #q5-0)", more("q5-1"), more("q5-1"), more("q5-1"), more("q5-1"))
	page.click("#q6-add-1", "#q6-add-0", "#q6-add-2", "#q6-add-3", "#q6-remove-1", "#q6-up-2", "#q6-tie-3")

	// The last by keyboard: the focus follows each move.
	for _, id := range []string{"q7-add-0", "q7-add-1", "q7-add-2", "q7-down-0"} {
		page.press("#"+id, kb.Enter)
	}
	page.do(chromedp.KeyEvent(" "))
}

func (w *world) survey(t *testing.T) {
	// This poll is open for long enough to look at every screen.
	poll := w.open(t, survey(time.Hour))
	page := w.phone(t).booth(organising.New(w.client).IssueInGroup(w.Treasury, poll.Job.Id, 0, 2, 1))
	page.awaitScreen("questions")
	wantAll(t, page.text("main"), "nobody can see", "It cost 41,000", "South bank", "2 times")
	page.click("#encrypt")
	page.await("#q7-problem", "3 to go")
	page.inspect("survey-blank")
	page.answerSurvey()
	shown := page.text("form")
	page.do(chromedp.Reload())
	page.awaitScreen("questions")
	page.inspect("survey")
	if order := `[...document.querySelectorAll("#q4 label")].map(e => e.textContent).join("")`; !containsInOrder(shown, evaluate[string](page, order), "Repairs", "Events", "Savings") {
		t.Error("the options changed places with a reload")
	}
	fingerprint := page.encrypt()
	page.inspect("survey-review")

	// Go must make the very same ballot from the answers that were meant.
	page.click("main summary", "#challenge")
	file := page.download("#save", fmt.Sprintf("poll-%d-%s.challenge.json", poll.Job.Id, fingerprint[:8]))
	wantAll(t, w.cli(t, "ballot", "check", file), fingerprint)
	text, err := os.ReadFile(file)
	must(t, err)
	var opened struct{ Answers []voting.Answer }
	must(t, json.Unmarshal(text, &opened))
	if diff := cmp.Diff(surveyAnswers, opened.Answers); diff != "" {
		t.Errorf("the ballot holds other answers:\n%s", diff)
	}
	evaluate[chromedp.Void](page, "history.back()")
	page.cast()
	page.awaitScreen("counted")
}

// containsInOrder reports whether two texts have the words in the same order.
func containsInOrder(a, b string, words ...string) bool {
	orderIn := func(text string) []string {
		return slices.SortedFunc(slices.Values(words), func(x, y string) int { return strings.Index(text, x) - strings.Index(text, y) })
	}
	return slices.Equal(orderIn(a), orderIn(b))
}

func (w *world) voteInSurvey(t *testing.T, poll *voting.Poll) {
	other := []voting.Answer{{1}, {-1}, {4, -1}, {45, 20}, {0, 50, 50}, {-2, 1}, {1, 2, 3, -1}, {1, 2, 3}}
	// The island's one voter takes the next smallest group with it.
	for serial, group := range []uint32{0, 0, 0, 1, 1, 2} {
		answers := [][]voting.Answer{surveyAnswers, other, surveyAnswers}[serial%3]
		made, err := poll.Make(organising.New(w.client).IssueInGroup(w.Treasury, poll.Job.Id, uint32(serial), uint64(1+serial/5), group), answers)
		must(t, err)
		_, err = voting.New(w.client).Cast(t.Context(), made.Data)
		must(t, err)
	}
}

func (w *world) surveyResult(t *testing.T) {
	w.awaitResult(t, w.briefSurvey)
	id := fmt.Sprint(w.briefSurvey.Job.Id)
	for _, width := range []int64{phone, desktop} {
		page := w.phone(t).open(width, "/polls/"+id)
		page.click("#verify")
		page.await("#verdict", "The decryption is verified in this browser")
		wantAll(t, page.text("main"), "The winner by Schulze's method: Cyrus Haddad", "Yes571.4%", "−9")
		page.inspect("survey-result")
		w.wantTheCommandsFiles(page, id)
		page.click(".filters :nth-child(2)")
		page.await("main", "Yes266.7%")
		page.click(".filters :nth-child(3)")
		page.await("main", "never decrypted")
	}
}

func (w *world) languages(t *testing.T) {
	poll := w.open(t, survey(time.Hour))
	line := w.phone(t)
	page := line.browser.open(t, phone, "about:blank")
	page.prefer("fi,ar-EG,en")
	page.do(chromedp.Navigate(line.url + "/vote#" + w.pass(poll, 0).Text()))
	page.await("html[lang=ar][dir=rtl] #encrypt", "راجِع")
	line.wantQuickStart()
	page.click("#q6-add-1", "#q6-add-0")
	page.inspect("questions-ar")

	// What has been answered stays.
	for _, test := range [][2]string{{"es", "Revisar"}, {"fr", "Vérifier"}, {"pt", "Rever"}, {"de", "Prüfen"}} {
		evaluate[bool](page, fmt.Sprintf(`{ const s = document.querySelector("header select"); s.value = %q; s.dispatchEvent(new Event("change")) }`, test[0]))
		page.await("html[dir=ltr]:has(#q6-remove-0) #encrypt", test[1])
	}
	page.do(chromedp.Reload())
	page.await("footer", "Muttersprache")
	page.inspect("questions-de")
}

func (w *world) preview(t *testing.T) {
	site := http.NewServeMux()
	site.Handle(web.StaticPath, web.Static())
	site.HandleFunc("/{$}", func(out http.ResponseWriter, r *http.Request) {
		web.ServePreview(out, r, survey(time.Hour), new(api.Details))
	})
	server := httptest.NewServer(site)
	t.Cleanup(server.Close)
	page := w.browser.open(t, phone, server.URL)

	// Three options have six orders. Twenty loads agree once in 6^19 runs.
	orders := map[string]bool{}
	for i := 0; i < 20 && len(orders) < 2; i++ {
		page.do(chromedp.Reload())
		page.await(".dock", "This is a preview")
		orders[page.text("#q7")] = true
	}
	if len(orders) < 2 {
		t.Error("the options are not shuffled")
	}
	page.answerSurvey()
	page.click("#encrypt")
	page.await(".answers", "1. Cyrus Haddad")
}
