package browsertest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

// Two of six are checked in, and a third votes from home.
func TestAResultSaysThatItsMeetingLackedAQuorumAndWhoseFigureItsBaseIs(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	links := o.makeRollOf("email", member, 6)
	roll := strings.TrimSuffix(o.hash(), "/launch")
	o.visit(roll + "/attendance")
	o.fill("quorum-written", "50%")
	o.click("#set-quorum")
	o.await("#quorate", "It needs 3")
	for i := range 2 {
		o.click(fmt.Sprint("#check-", i))
		o.await(fmt.Sprint("#check-", i), "Check out")
	}
	o.click("#tab-meeting", "#more")
	o.fill("motion-text", "That the boat be sold", "motion-majority_of", "present", "motion-min_ballots", "3")
	o.click("#open-voting", "#confirm")
	o.await("#motion-turnout", "0 of 6")
	for i := range 3 {
		must(t, o.castIn(2, links[i], 0))
	}
	o.await("#motion-turnout", "3 of 6")
	o.click("#close-voting", "#confirm")

	const (
		verdict = "Carried, but the meeting lacked its quorum"
		lack    = "The meeting lacked its quorum when voting opened: it needed 3, and had 2."
		base    = "over half of the 3 that voted, which is more than the 2 present by the organiser's count"
	)
	room := o.browser.open(t, desktop, strings.Replace(evaluate[string](o.tab, "location.href"), roll[1:]+"/meeting", strings.Replace(roll[1:], "poll", "room", 1), 1))
	room.await("#answers", verdict)
	wantAll(t, room.text(".room"), lack, base)

	o.click("#tab-attendance", "#end-meeting", "#confirm") // which must not take that away
	room.await(".room", "0 of 6 members are here")
	o.click("#tab-meeting", "#meeting table a")
	o.await("#audit-state", "Passed")
	for _, page := range []*tab{o.tab, o.opened("#report"), o.opened("#certificate")} {
		page.await("main", verdict)
		wantAll(t, page.text("main"), lack, base)
	}
	wantAll(t, o.downloaded("#csv", "poll-2-result.csv"), lack)
}
