package browsertest

import (
	"database/sql"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	_ "github.com/ncruces/go-sqlite3/driver"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestAChairCanEndEveryMotion(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	links := o.makeRoll(11)
	o.click("#wording")
	o.await("dialog[open] #close", "")
	if evaluate[bool](o.tab, `document.querySelector("#close").click(), !!document.querySelector("dialog")`) {
		t.Error("a closed dialog stays in the page")
	}
	o.click("#wording")
	o.fill("invitation-subject", "Abandoned")
	o.click("#close", "#wording")
	if o.await("#invitation-subject", ""); evaluate[string](o.tab, `document.querySelector("#invitation-subject").value`) == "Abandoned" {
		t.Error("wording that was not saved is shown as if it were")
	}
	o.click("#close", "#tab-meeting")
	room := o.opened("#room")
	room.do(chromedp.EmulateViewport(1280, 720))

	o.click("#more", "#motion-locked")
	o.fill("motion-text", "Kept for later", "motion-min_ballots", "3", "motion-quorum", "50%")
	o.click("#open-voting", "#close")
	open := func(text string) {
		o.fill("motion-text", text)
		o.press("#open-voting", kb.Enter)
		o.await("dialog[open]", text)
		wantAll(t, o.text("dialog"), "LockedNo")
		o.press("#confirm", kb.Enter)
		room.await(".room:has(#motion-state) .motion", text)
		o.await("body:not(:has(dialog[open]))", "")
	}
	const earlier = "That the earlier motion, which is long enough to take up several lines of the screen on the wall at the front of the hall, be adopted as it was read"
	open(earlier)
	o.await("#open-0", "")
	wantAll(t, o.text("#meeting"), "Kept for later")
	open("Poorly attended")
	seat := func(member int) *tab { return o.browser.incognito(t, "").open(t, phone, links[member]) }
	idle, busy := seat(8), seat(9)
	for _, page := range []*tab{idle, busy} {
		page.click(".agenda li:first-child a")
		page.await("h1", "Poorly attended")
	}
	busy.click(input("q0", 0))
	open("The later")
	idle.await("h1", "The later")
	for _, link := range links[:3] {
		must(t, o.castIn(2, link, 0))
		must(t, o.castIn(4, link, 1))
	}
	must(t, o.castIn(3, links[0], 0))

	// The motions move about the page as their news comes, so each dialog must name its own.
	end := func(button, motion string) {
		o.await(".card:has("+button+") .motion", motion)
		o.press(button, kb.Enter)
		o.await("dialog[open]", motion)
		if button != "#set-aside-1" {
			o.await("dialog[open] .quorum", "It needs 6, and the votes cast weigh 3.")
			o.inspect("console-close")
		}
		o.press("#confirm", kb.Enter)
		o.await("body:not(:has(dialog[open]))", "")
	}
	room.await(".quorum", "The quorum is not metIt needs 6, and the votes cast weigh 3.")
	room.photograph("room-quorum")
	end("#close-voting", "The later")
	room.await("#checked", "")
	wantAll(t, room.text(".room"), "Against: 3", "Still open: Poorly attended", "Still open: That the earlier")
	end("#set-aside-1", "Poorly attended")
	room.await(".room", "Poorly attendedSet aside")
	room.photograph("room-set-aside")
	busy.await("main[data-screen=failed]", "The chair set it aside")
	busy.inspect("meeting-set-aside")
	if job, err := o.client.Job(t.Context(), 3); err != nil || !job.WasSetAside() {
		t.Errorf("the network has not ended the motion: %v, %v", job.GetStage(), err)
	}
	o.browser.open(t, phone, o.gateway+"/results/3").await("main", "set it aside")
	end("#close-voting-1", earlier)
	room.await("#answers", "For: 3")
	room.await(".room:not(:has(.notice.busy))", "the quorum was not met")
	if !eventually(func() bool {
		return evaluate[bool](room, `document.querySelector("#checked").getBoundingClientRect().bottom <= innerHeight`)
	}) {
		t.Error("the result does not fit the room's screen")
	}
	room.photograph("room-no-quorum")
}

// Version 3.1 set a motion aside by a mark in its store, while the network went on taking votes.
func TestAMotionThatVersion31SetAsideStaysAside(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	links := o.makeRoll(5)
	o.click("#tab-meeting", "#more")
	meeting := o.hash()
	o.fill("motion-text", "Poorly attended", "motion-min_ballots", "3")
	o.click("#open-voting", "#confirm")
	o.await("#motion-state", "Voting is open")
	must(t, o.castIn(2, links[0], 0))

	o.kill()
	db, err := sql.Open("sqlite3", filepath.Join(o.dir, "console.sqlite"))
	must(t, err)
	_, err = db.Exec(`UPDATE polls SET record = json_set(record, '$.set_aside', json('true')) WHERE record ->> '$.in_meeting'`)
	must(t, errors.Join(err, db.Close()))
	wantItAside := func() {
		t.Helper()
		o.visit(meeting)
		o.await("#meeting table", "Poorly attended")
		if page := o.text("#meeting"); !strings.Contains(page, "Poorly attendedSet aside") || strings.Count(page, "Poorly attended") > 1 {
			t.Fatalf("the chair's page says: %s", page)
		}
		o.opened("#room").await(".room", "No vote is open yet")
	}
	o.startConsole()
	wantItAside()

	must(t, o.castIn(2, links[1], 0))
	must(t, o.castIn(2, links[2], 0))
	o.click("#meeting table a", "#tab-turnout")
	o.await("main", "3 of 5")
	o.click("#close-early", "#confirm")
	o.await("main:has(#answers) .notice", "You set this motion aside")
	wantItAside()
}

func TestOneDraftHoldsUpNoOtherAndARestoreNamesWhatItDrops(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	ferry := o.hash()
	o.visit("#/settings")
	backup := o.download("#backup", "quorumglass-backup-"+time.Now().Format(time.DateOnly)+".age")
	o.visit("#/")
	o.click("#new-poll", "#more")
	o.fill("poll-title", "The bridge")
	o.click("#tab-import")
	o.await("#tab-import[aria-current]", "")
	o.click("#tab-write", "#more")
	o.fill("poll-spare", "5000000000")
	o.await("#outcome", "could not be saved")
	o.visit(ferry)
	o.await("h1", "The ferry")
	o.launchAsItIs()

	o.visit("#/settings")
	o.upload("restore", backup)
	o.click("#confirm")
	o.await("main .notice", "“The bridge”")
}
