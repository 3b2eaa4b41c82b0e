package browsertest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestALockedResultShowsOnlyInTheConsoleUntilItIsReleased(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	links := o.makeRoll(6)
	o.click("#tab-meeting")
	room := o.opened("#room")
	held := o.browser.incognito(t, "").open(t, phone, links[0])
	o.click("#more")
	o.fill("motion-text", "That the ferry be kept", "motion-min_ballots", "3")
	o.click("#motion-locked", "#open-voting", "#confirm")
	held.await("main", "locked until the organiser releases it")
	held.castOption(0)
	for _, link := range links[1:3] {
		must(t, o.castIn(2, link, 0))
	}
	room.await("#motion-turnout", "3 of ")
	o.click("#close-voting", "#confirm")

	public := o.browser.incognito(t, "").open(t, desktop, fmt.Sprint(o.gateway, "/results/2"))
	explorer := o.browser.incognito(t, "").open(t, desktop, fmt.Sprint(o.gateway, "/polls/2"))
	pages := []*tab{room, held, public, explorer}
	for _, page := range pages {
		if page.await("body", "The result is locked"); strings.Contains(page.text("body"), "Carried") {
			t.Fatalf("a page shows the result: %s", page.text("body"))
		}
	}
	wantAll(t, explorer.text(".timeline"), "Counted, and locked")
	o.await("#meeting", "Locked until released")
	o.click("#meeting table a")
	o.await("#answers", "Carried")
	o.await("#audit-state", "Passed")
	o.inspect("console-locked")
	o.click("#delete", "#confirm")
	o.await("dialog:has(#delete-unreleased)", "Release it first")
	o.click("#close")
	o.click("#release", "#confirm")
	o.await("#public-page", "/results/2")
	for _, page := range pages {
		page.await("body", "Carried")
	}
	explorer.click("#verify")
	explorer.await("#verdict", "is verified in this browser")
}
