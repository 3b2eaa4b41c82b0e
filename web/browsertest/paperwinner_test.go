package browsertest

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// Ada leads online, and Bram wins on paper.
func TestBugThePublicPageNamesNoWinnerOfAPaperElection(t *testing.T) {
	if testing.Short() {
		t.Skip("the console is a process of its own, where the race detector does not look")
	}
	if bugtest.Open(t, "the public page names no winner") {
		return
	}
	o := newSmallOffice(t, devnet.Config{})
	o.visit("#/")
	o.click("#new-election")
	o.await("h1", "Untitled election")
	o.upload("file", o.file("club.csv", []byte("Name,Email\nAnn,ann@example.org\nBo,bo@example.org\nCy,cy@example.org\n")))
	o.await("#import", "Next")
	o.click("#tab-write", "#add-contest", "#more", "#poll-paper")
	o.fill("poll-title", "Elections", "poll-committee", "3", "poll-min_ballots", "1", "earliest_close-choice", "0s", "c0-title", "Chair", "c0-q0-options", "Ada\nBram")
	o.launchAsItIs()
	rows, err := csv.NewReader(strings.NewReader(o.downloaded("#merge", "poll-2-links.csv"))).ReadAll()
	must(t, err)
	must(t, o.castIn(2, rows[1][5], 0))
	o.click("#tab-turnout")
	o.await("#turnout:not(:has(.pill.warn))", "")
	o.click("#close-early", "#confirm")
	o.await("#audit-state", "Passed")
	o.click("#tab-paper")
	o.upload("senders", o.file("sent.csv", []byte("email\nbo@example.org\ncy@example.org\n")))
	o.fill("paper0-papers", "2", "paper0-q0-o0-total", "0", "paper0-q0-o1-total", "2")
	o.click("#sign-paper", "#confirm")
	o.await("#outcomes", "Elected: Bram")

	public := o.browser.open(t, desktop, o.gateway+"/results/2")
	public.await("main", "Bram")
	if strings.Contains(public.text("main"), "They do not show who won") {
		t.Error("the public page names no winner")
	}
}
