package browsertest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

// holds takes pairs of a field's id and the value that it must come to have.
func (page *tab) holds(pairs ...string) {
	page.t.Helper()
	for i := 0; i < len(pairs); i += 2 {
		var value string
		if !eventually(func() bool {
			value, _ = run(page, chromedp.Evaluate[string](fmt.Sprintf("document.getElementById(%q)?.value ?? 'no field'", pairs[i])))
			return value == pairs[i+1]
		}) {
			page.t.Fatalf("%s holds %q, want %q", pairs[i], value, pairs[i+1])
		}
	}
}

// lacks looks only once, so the test must have waited for the drawing that it is about.
func (page *tab) lacks(selector string, texts ...string) {
	page.t.Helper()
	for _, text := range texts {
		if all := page.text(selector); strings.Contains(all, text) {
			page.t.Errorf("%s has %q: %s", selector, text, all)
		}
	}
}

// amendPlan runs a script on the plan of the draft that is shown, once that is saved. It is for what takes long to set, or has no field.
func (o *office) amendPlan(script string) {
	o.t.Helper()
	if !evaluate[bool](o.tab, `(async () => {
		while (!dispatchEvent(new Event("beforeunload", {cancelable: true}))) await new Promise(go => setTimeout(go, 20));
		const [path, headers] = ["/api/polls/" + location.hash.split("/")[2], {Authorization: "Bearer " + localStorage.token}];
		const {plan} = await (await fetch(path, {headers})).json();
		`+script+`;
		return (await fetch(path + "/plan", {method: "PUT", headers, body: JSON.stringify(plan)})).ok;
	})()`) {
		o.t.Fatal("the plan was refused")
	}
}

func TestADraftLosesNothingThatWasTypedOrChosen(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.removeAndChangeQuestions()
	o.fill("poll-quorum", "most") // while it has a question with a condition
	o.click("#tab-launch")
	o.await("main", "It is not ready to launch")
	o.lacks("main", "The console has stopped")
	o.click("#tab-write")
	o.reviewInPlainWords()
	o.chooseACorrectedFile()
	o.mendTwoCellsInTurn()
}

func (o *office) removeAndChangeQuestions() {
	o.click("#add-question")
	o.fill("q1-text", "Who?", "q1-options", "Ada\nBram\nChen")
	o.click("#q1-skip", "#q1-if0-0", "#q0-remove")
	o.await("dialog", "Later questions depend on its answer")
	o.click("#close")
	o.holds("q0-text", "Keep it?")
	o.fill("q1-kind", "borda")
	o.await("#outcome", "Question 2 is now put to everybody")
	o.fill("q1-kind", "pick")
	o.await("#q1-skip", "Asked only after some answers to question 1")
}

func (o *office) reviewInPlainWords() {
	o.click("#add-question")
	o.fill("q2-text", "In what order?", "q2-kind", "borda", "q2-options", "A\nB\nC", "q2-points", "3 1", "q1-seats", "2", "poll-quorum", "6")
	o.amendPlan(`Object.assign(plan.questions[0], {options: [{text: "Yes", category: "Dear"}, {text: "No", category: "Dear"}, "Later"], categories: {Dear: {max: 1}}})`)
	o.click("#tab-launch")
	o.await("main", "Ready to launch")
	wantAll(o.t, o.text("main"), "fills 2 seats in question 2, and lets each voter choose only one", "cannot reach its quorum",
		"Rank, by points", "Points for each place3, 1", "In the category “Dear”choose at most 1")
}

func (o *office) chooseACorrectedFile() {
	choose := func(name, content string) {
		o.upload("file", o.file(name, []byte(content)))
		o.await("main h2", name)
	}
	o.click("#tab-import")
	choose("first.csv", "Member no,Email,Language,Branch,Town\n1,a@example.org,fr,North,X\n2,b@example.org,en,South,Y\n")
	o.holds("column-member", "1", "column-language", "3")
	o.lacks("#import", "may be weights")
	o.fill("column-group", "4", "column-postal-0", "5")
	o.await("#column-postal-1", "")
	choose("second.csv", "Branch,Email,Member no,Language,City\nNorth,a@example.org,1,fr,X\nSouth,b@example.org,2,en,Y\n")
	o.holds("column-group", "1", "column-member", "3", "column-language", "4")
	o.await("#import", "that this one lacks: “Town”")
}

// The answer to the first cell comes while the second is being typed.
func (o *office) mendTwoCellsInTurn() {
	o.upload("file", o.file("third.csv", []byte("Email\na@example.org\nb at example.org\nc at example.org\n")))
	o.await("#cell-4-1", "")
	evaluate[bool](o.tab, `{
		const send = fetch, typed = new Promise(go => window.answer = go);
		window.fetch = async (url, options) => {
			const response = await send(url, options);
			if (url.endsWith("/roll")) await typed, setTimeout(() => window.isAnswered = true, 300);
			return response;
		};
		document.querySelectorAll(".mending input").forEach(cell => cell.value = "");
		true;
	}`)
	o.press("#cell-3-1", "b@example.org")
	o.press("#cell-4-1", "c@exam")
	evaluate[chromedp.Void](o.tab, "answer()")
	eventually(func() bool { return evaluate[bool](o.tab, "window.isAnswered === true") })
	o.do(chromedp.KeyEvent("ple.org" + kb.Tab))
	o.await("#import .tiles > :first-child .figure", "3")
}
