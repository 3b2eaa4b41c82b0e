package browsertest

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
)

// Di is in no region. The election has polls 2, for all, 3, for the North, and 4, for the South. Nobody votes in poll 5.
func TestEveryPageAndMailSaysWhatIsSoOfAPaperElection(t *testing.T) {
	if testing.Short() {
		t.Skip("the console is a process of its own, where the race detector does not look")
	}
	o := newSmallOffice(t, devnet.Config{})
	o.visit("#/")
	o.click("#new-election")
	o.await("h1", "Untitled election")
	o.upload("file", o.file("union.csv", []byte("Name,Email,Language,Region,Sector\nAnn O'Brien,ann@example.org,fr,North,Rail\n"+
		"Bo,bo@example.org,,South,Rail\nCy,cy@example.org,,South,Road\nDi,di@example.org,,,Road\n")))
	o.fill("column-group", "4", "column-more-0", "5")
	o.await("#import", "Sector: Road")
	o.click("#tab-write", "#add-contest", "#more", "#poll-paper", "#poll-leaves_out")
	o.fill("poll-title", "Elections", "poll-committee", "3", "poll-min_ballots", "1", "earliest_close-choice", "0s")
	o.fill("c0-title", "Board", "c0-q0-options", "Ada\nBram\nChen", "c0-q0-seats", "2", "c0-q0-min", "0", "c0-q0-max", "2")
	o.click("#add-each-0")
	o.fill("c1-q0-options", "Dara\nEve")
	o.lacks("#contests", "Seat for (no group)")
	o.click("#c2")
	o.fill("c2-q0-options", "Finn\nGus")
	o.click("#tab-launch")
	o.await("#warnings", "has no result unless 1 of its 2 voters vote online")
	o.launchAsItIs()
	election := strings.TrimSuffix(o.hash(), "/launch")

	o.click("#to-roll", "#new-election-on-roll", "#add-contest", "#more", "#poll-paper")
	o.fill("poll-title", "By-election", "poll-min_ballots", "1", "c0-title", "Clerk", "c0-q0-options", "Hal\nIda")
	o.amendPlan(`plan.closes = "30s"`)
	o.launchAsItIs()
	unattended := o.hash()

	o.visit(election + "/invitations")
	o.await("h1", "Elections")
	ann, bo := o.mailInTwoLanguages(election)
	o.changeMembers()
	o.refuseAnExtension()

	must(t, errors.Join(o.castIn(2, ann, 0, 1), o.castIn(3, ann, 0), o.castIn(4, bo, 0)))
	o.click("#tab-turnout")
	o.await("#turnout:not(:has(.pill.warn))", "")
	o.click("#close-early", "#confirm")
	o.await("#audit-state", "Passed")
	o.await("#outcomes", "Ada: 1; Bram: 1; Chen: 0")
	o.countPaper()

	o.visit(unattended)
	o.await("main", "Too few people voted online")
	o.browser.open(t, desktop, o.gateway+"/results/5").await("main", "Too few people voted online")

	public := o.browser.open(t, desktop, o.gateway+"/results/3")
	public.await("main", "They do not show who won")
	public.lacks("main", "The answer")
	voter := o.browser.open(t, phone, bo)
	voter.await(".agenda", "Elections")
	voter.click(".agenda li:last-child a")
	voter.await("h2", "Online votes")
}

// mailInTwoLanguages returns two members' links.
func (o *office) mailInTwoLanguages(election string) (ann, bo string) {
	o.click("#wording")
	o.fill("reminder-subject", "Please vote")
	o.click("#save-wording")
	box := o.inviteThrough(func(mailbox.Message) error { return nil })
	o.click("#remind")
	o.await("dialog", "it also goes to voters in French")
	o.click("#close")
	french := o.mailTo(box, "ann@", "")
	o.browser.incognito(o.t, "").open(o.t, phone, regexp.MustCompile(`http\S+`).FindString(french.Body)).await("html[lang=fr] h1", "")

	o.click("#to-roll")
	o.await("#meeting", "") // since the election has such a tab too
	o.click("#tab-invitations")
	o.click("#invite.primary", "#confirm")
	o.await("#sent", "4 of 4 sent")
	o.click("#tab-voters", "#voter-3", "#replace")
	o.mailTo(box, "di@", "a new link")
	o.visit(election + "/voters")
	o.await(".folds", "The roll sends this link")
	ann, _, _ = strings.Cut(french.Link(), "&")
	return ann, o.mailTo(box, "bo@", "").Link()
}

func (o *office) changeMembers() {
	o.click("#add-voter")
	o.holds("new-group-0", "", "new-group-1", "")
	o.click("#close", "#voter-2", "#terms")
	o.holds("terms-group-0", "South", "terms-group-1", "Road")
	const top = `document.querySelector("#change-terms").getBoundingClientRect().top + document.querySelector("dialog").scrollTop`
	o.do(chromedp.EmulateViewport(desktop, 1600))
	before := evaluate[float64](o.tab, top)
	o.click("#change-terms")
	o.await("dialog", "That changes nothing")
	if after := evaluate[float64](o.tab, top); after != before {
		o.t.Errorf("a message moved its dialog's button from %v to %v", before, after)
	}
	o.fill("terms-group-1", "Rail")
	o.click("#change-terms")
	o.await("#outcome", "That is changed")
	o.press("main [type=search]", "o’brien")
	o.wantTexts(".who strong", "Ann O'Brien")
}

func (o *office) refuseAnExtension() {
	o.click("#extend")
	o.fill("extend-at", "2020-01-01T12:00")
	o.click("#confirm")
	o.await("dialog .outcome", "Choose a time after")
	o.lacks("dialog", "poll 2", "Board")
	o.click("#close")
}

// Cy and Di send papers.
func (o *office) countPaper() {
	o.click("#tab-paper")
	o.upload("senders", o.file("sent.csv", []byte("email\ncy@example.org\ndi@example.org\n")))
	typed := []string{
		"paper0-papers", "2", "paper0-q0-o0-total", "0", "paper0-q0-o1-total", "1", "paper0-q0-o2-total", "1", "paper0-q0-blank", "1",
		"paper2-papers", "1", "paper2-q0-o0-total", "0", "paper2-q0-o1-total", "0",
	}
	o.fill(typed...)
	o.click("#tab-turnout")
	o.await("#turnout", "")
	o.click("#tab-paper")
	o.holds(typed...)
	o.do(chromedp.Reload())
	o.holds(typed...)
	o.click("#sign-paper", "#confirm")
	o.await("dialog", "these add up to 0, not 1")
	o.click("#close")
	o.fill("paper2-q0-o0-total", "1")
	o.click("#sign-paper", "#confirm")
	o.await("#outcomes", "Elected: Finn")
	o.await("#certificate", "")
	o.opened("#certificate").await("#schedule", "(blank)–1–")
	o.click("#outcomes a")
	o.await("#parts", "(blank)–1–")
}

func TestEveryPageSaysWhatIsSoOfAMeeting(t *testing.T) {
	o := officeWithGroups(t, fourMembers)
	links := o.savedLinks()
	o.click("#tab-meeting")
	room := o.opened("#room")
	o.click("#more")
	o.fill("motion-text", strings.Repeat("whereas ", 45), "motion-min_ballots", "2")
	o.click("#open-voting")
	o.await("#outcome", "This motion is too long: shorten it by at least 29%")

	// What was typed outlasts another tab. The refusal is in the log, and the motion is not.
	o.click("#tab-log")
	o.await("#log", "Got an error on asking to put a motion on the agenda")
	o.lacks("#log", "Put a motion")
	o.click("#tab-meeting")
	o.holds("motion-min_ballots", "2")

	// Polls 2 and 3.
	o.fill("motion-text", "The boat")
	o.click("#add-motion", "#meeting .card:has(#open-0) a")
	o.await("#q0-text", "")
	o.amendPlan(`Object.assign(plan.questions[0], {for: "Sell it", against: "Keep it"})`)
	o.click("#to-roll", "#open-0", "#confirm")
	o.await("#motion-turnout", "0 of 4")
	must(t, errors.Join(o.castIn(2, links[0], 0), o.castIn(2, links[1], 0)))
	o.await("#motion-turnout", "2 of 4")
	o.click("#close-voting", "#confirm")
	room.await("#answers", "Sell it (for): 2 · Keep it (against): 0 · Abstain: 0")
	o.fill("motion-text", "The hall")
	o.click("#open-voting", "#confirm")
	room.await(".room:has(#motion-state) .motion", "The hall")
	must(t, o.castIn(3, links[0], 0))
	o.click("#set-aside", "#confirm")
	room.await(".room", "Set aside")
	o.browser.open(t, desktop, o.gateway+"/results/3").await(".heading", "Ended ")
	o.click("#screen-1")
	room.await(".room:has(#answers) .motion", "The boat")

	o.click("#tab-proxies")
	o.offerProxy("bo@example.org", "ann@example.org")
	o.click("#give-proxy")
	o.await("table", "bo@example.org")
	o.browser.incognito(t, "").open(t, phone, links[1]).await("main", "If you have given a proxy")
	o.click("#tab-attendance", "#end-meeting", "#confirm")
	o.await("#new-links", "")
	o.click("#tab-log")
	o.await("#log", "the proxy of bo@example.org ends")
}

func TestALinkThatHasVotedIsNotOfferedForReplacing(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.click("#more")
	o.fill("poll-changes", "1")
	o.launchAsItIs()
	must(t, o.castIn(1, o.savedLinks()[0], 0))
	o.click("#tab-voters")
	o.await("#voter-0", "Resend…")
	o.click("#voter-0")
	o.await("dialog:not(:has(#replace))", "cannot be replaced")
}
