package browsertest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestAnExtensionKeepsThePromiseToStayOpen(t *testing.T) {
	inBrowser(t)
	m := startNetwork(t, "toy", 3, 1).convene(t, 3)
	var poll uint64
	var links []string
	var firstClose time.Time
	vote := func(link string) error {
		_, err := m.chair.Cast(t.Context(), library.Ballot{Link: link, Answers: [][]int{{0}}})
		return err
	}
	// Only one vote and the extension must come before the first close, so a machine that is too slow for that gets longer.
	for open := 5 * time.Second; poll == 0; open *= 2 {
		firstClose = time.Now().Add(open)
		id, made, err := m.chair.Create(t.Context(), m.Treasury, library.Poll{
			Title: "Lunch", Questions: []library.Question{{Options: []string{"Soup", "Salad"}}}, Voters: m.members, Committee: 3, MinBallots: 1,
			Closes: firstClose, LatestClose: firstClose.Add(2 * time.Hour),
		})
		if err == nil {
			err = vote(made[0]) // which waits for the key, as an extension does not
		}
		if err == nil {
			err = m.chair.Extend(t.Context(), m.Treasury, id, firstClose.Add(time.Hour))
		}
		if err == nil {
			poll, links = id, made
		} else if open > patience {
			t.Fatal(err)
		}
	}
	closeInJavaScript := func() string {
		return m.organise(t, m.gateway, false, fmt.Sprintf(`console.log(await organiser.close(%d).then(() => "closed", String));`, poll))
	}
	time.Sleep(time.Until(firstClose))

	wantAll(t, fmt.Sprint(m.chair.CloseEarly(t.Context(), m.Treasury, poll)), "voters were promised")
	wantAll(t, closeInJavaScript(), "voters were promised")
	must(t, vote(links[1]))
	must(t, vote(links[2]))
	wantAll(t, closeInJavaScript(), "closed")
}

func TestTheConsoleSaysWhatEndingALinkDoes(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.makeRoll(5)
	roll := strings.Join(strings.Split(o.hash(), "/")[:3], "/")
	o.click("#tab-meeting", "#new-poll-on-roll", "#more")
	o.fill("poll-title", "The budget", "q0-text", "Adopt it?", "q0-options", "Yes\nNo", "poll-changes", "2")
	o.launchAsItIs()
	o.click("#tab-voters")
	o.await("main tr", "Links go out from the roll")
	job, err := o.client.Job(t.Context(), 2)
	must(t, err)
	wantTruth := func() {
		o.await("dialog[open]", "Any vote that it has cast stands")
		if warns := strings.Contains(o.text("dialog[open]"), "until the close of “The budget”"); warns == job.NeedsCurrentPass(1) {
			t.Errorf("of a poll of edition %d the console says: %s", job.GetEdition(), o.text("dialog[open]"))
		}
	}

	o.visit(roll + "/voters")
	o.await("h1", "Harbour Club")
	o.click("#voter-1")
	wantTruth()
	o.inspectAtBothWidths("console-ending")
	o.fill("replace-email", "")
	o.click("#replace")
	o.await("dialog .outcome", "is erased")
	o.click("#remove-member")
	o.await("dialog[open] h2", "Remove")
	wantTruth()
}
