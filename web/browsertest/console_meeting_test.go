package browsertest

import (
	"encoding/csv"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

var (
	meetingSize    = flag.Int("meeting-size", 500, "how many members the console's meeting has, from 10")
	meetingTurnout = flag.Int("meeting-turnout", 3, "how many vote on its first motion, from 3")
	meetingProfile = flag.String("meeting-profile", "toy", "the profile of its network")
)

// timed is for -v. Tests of real processes assert no speed.
func (o *office) timed(what string, do func()) {
	o.t.Helper()
	began := time.Now()
	do()
	o.t.Logf("%s: %.2f s", what, time.Since(began).Seconds())
}

// makeRoll returns the members' links, in order.
func (o *office) makeRoll(size int) (links []string) { return o.makeRollOf("email", member, size) }

func (o *office) makeRollOf(header string, row func(int) string, size int) (links []string) {
	lines := []string{header}
	for i := range size {
		lines = append(lines, row(i))
	}
	path := filepath.Join(o.t.TempDir(), "club.csv")
	must(o.t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	o.visit("#/")
	o.click("#new-roll")
	o.await("h1", "Untitled roll")
	o.click("#more")
	o.fill("poll-title", "Harbour Club", "poll-committee", "3")
	o.inspect("console-roll")
	o.click("#tab-import")
	o.timed("import", func() {
		o.upload("file", path)
		if header != "email" {
			o.fill("column-weight", "2")
			o.click("#import input[id$=votes_may_show]")
		}
		o.await("#import", "Next: launch")
	})
	o.timed("make the roll", o.launchAsItIs)
	o.timed("save the links", func() { links = o.savedLinks() })
	return links
}

func (o *office) savedLinks() (links []string) {
	rows, err := csv.NewReader(strings.NewReader(o.downloaded("#merge", "poll-1-links.csv"))).ReadAll()
	must(o.t, err)
	if len(rows) < 2 {
		o.t.Fatalf("the file of links has only %q", rows)
	}
	for _, row := range rows[1:] {
		links = append(links, row[5])
	}
	return links
}

func (o *office) castIn(number uint64, link string, answer ...int) error {
	_, text, _ := strings.Cut(link, organising.VotePath)
	pass, err := client.ParsePass(text)
	must(o.t, err)
	poll, err := voting.New(o.client).Open(o.t.Context(), number)
	must(o.t, err)
	ballot, err := poll.Make(pass, []voting.Answer{answer})
	must(o.t, err)
	_, err = voting.New(o.client).Cast(o.t.Context(), ballot.Data)
	return err
}

func TestAChairRunsAMeeting(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{Profile: *meetingProfile})
	links := o.makeRoll(*meetingSize)
	o.click("#tab-meeting")
	room := o.opened("#room")
	room.do(chromedp.EmulateViewport(1280, 720))
	room.await(".room", "No vote is open yet")
	held := o.browser.incognito(t, "").open(t, phone, links[0])

	o.click("#more")
	o.fill("motion-text", "That the rules be changed", "motion-majority", "3/4", "motion-min_ballots", "3")
	o.click("#add-motion")
	o.await("#open-0", "")
	o.fill("motion-text", "That the <b>accounts</b> be adopted")
	o.timed("review a motion", func() {
		o.click("#open-voting")
		o.await("dialog", "More for than against")
	})
	o.inspect("console-motion")
	o.timed("open it", func() {
		o.click("#confirm")
		room.await("#motion-state", "Voting is open")
	})
	room.await(".motion", "<b>accounts</b>")
	held.await("main", "<b>accounts</b>")
	o.await("#cannot-close", "once 3 have voted")
	var voting errgroup.Group
	voting.SetLimit(8)
	for i := range *meetingTurnout {
		voting.Go(func() error { return o.castIn(2, links[i], i%3/2) })
	}
	must(t, voting.Wait())
	room.await("#motion-turnout", fmt.Sprint(*meetingTurnout, " of "))
	room.inspect("room-open")
	o.inspectAtBothWidths("console-meeting")
	o.click("#close-voting")
	o.timed("close it, until the room has the result", func() {
		o.click("#confirm")
		room.await("#checked", "proofs are checked")
	})
	room.await(".answer", "Carried")
	room.inspect("room-result")
	o.inspect("console-meeting-result")

	o.click("#tab-voters", "#voter-2")
	o.inspect("console-member")
	o.timed("remove a member", func() {
		o.click("#remove-member", "#confirm")
		o.await("#outcome", "no longer a member")
	})
	o.click("#voter-4", "#terms")
	o.fill("terms-weight", "2")
	o.click("#change-terms")
	o.await("dialog", "these would be unequal")
	o.click("#close", "#tab-meeting", "#open-0")
	o.await("dialog", "Three quarters")
	o.click("#confirm")
	o.await("#motion-state", "Voting is open")
	held.await("main", "That the rules be changed")
	if o.castIn(3, links[2], 0) == nil {
		t.Error("a member who was removed has voted")
	}
	for i, option := range map[int]int{0: 0, 1: 0, 3: 1} {
		must(t, o.castIn(3, links[i], option))
	}
	o.click("#close-voting", "#confirm")
	o.await("#motion-state", "Clos")
	meeting := o.hash()
	room.do(chromedp.Navigate("about:blank"))
	o.do(chromedp.Navigate("about:blank"))
	o.kill()
	o.startConsole()
	o.await("main", "Standing roll")
	o.visit(meeting)
	o.await(".answer", "Not carried")
}

func TestTheConsoleMovesAClose(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.inspect("console-times")
	o.click("#tab-launch")
	o.await("main", "of the price")
	o.launchAsItIs()
	o.click("#extend")
	o.inspect("console-extend")
	o.click("#confirm")
	o.await("#moves", "the close was moved")
	o.click("#close-early")
	o.await("#outcome", "unless everybody has voted")
	for _, link := range o.savedLinks() {
		must(t, o.castIn(1, link, 0))
	}
	o.click("#tab-turnout")
	o.await("#turnout", "5 of 5")
	o.inspectAtBothWidths("console-moved")
	o.click("#close-early", "#confirm")
	o.await("#answers", "5 votes")
	if sheet := o.downloaded("#csv", "poll-1-result.csv"); !strings.Contains(sheet, "extended the poll") || !strings.Contains(sheet, "brought the close forward") {
		t.Errorf("the CSV lacks a move:\n%s", sheet)
	}

	o.click("#copy")
	o.fill("opens-choice", "date", "opens-date", fmt.Sprint(time.Now().AddDate(0, 0, 2).Format(time.DateOnly), "T12:00"))
	o.launchAsItIs()
	o.await("#state", "Opens later")
}

// downloaded returns the text of what a button saves.
func (o *office) downloaded(selector, name string) string {
	text, err := os.ReadFile(o.download(selector, name))
	must(o.t, err)
	return string(text)
}
