package browsertest

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestAChairCanEndEveryMotion(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	links := o.makeRoll(11)
	o.await("#wording", "")
	if evaluate[bool](o.tab, `["#wording", "#close"].forEach(id => document.querySelector(id).click()), !!document.querySelector("dialog")`) {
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
	open("The later")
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
		o.press("#confirm", kb.Enter)
		o.await("body:not(:has(dialog[open]))", "")
	}
	end("#close-voting", "The later")
	room.await("#checked", "")
	wantAll(t, room.text(".room"), "Against: 3", "Still open: Poorly attended", "Still open: That the earlier")
	end("#set-aside-1", "Poorly attended")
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
