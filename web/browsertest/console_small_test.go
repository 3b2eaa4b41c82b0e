package browsertest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func smallRoll(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "members.csv")
	must(t, os.WriteFile(path, []byte(strings.Join([]string{"email", member(0), member(1), member(2), member(3), member(4)}, "\n")), 0o600))
	return path
}

// newSmallOffice returns a console with money, at the first page of a draft for five voters and a committee of three.
func newSmallOffice(t *testing.T, config devnet.Config) *office {
	t.Parallel()
	config.Gateways, config.Stakes = 1, devnet.EqualStakes(3)
	o := &office{browser: startBrowser(t), network: startNetworkOf(t, config), dir: t.TempDir(), tab: &tab{t: t}}
	o.startConsole()
	o.fill("network-address", o.gateway)
	o.click("#look-up", "#join")
	o.await("#balance", "0 coins")
	account, err := keyfile.ParsePublic(o.text("#account"))
	must(t, err)
	must(t, o.client.Transfer(t.Context(), o.Treasury, account, 50_000))
	o.click("#new-poll", "#more")
	o.fill("poll-title", "The ferry", "poll-committee", "3", "poll-spare", "3", "q0-text", "Keep it?", "q0-options", "Yes\nNo")
	o.click("#tab-import")
	o.upload("file", smallRoll(t))
	o.await("#import", "Next: launch")
	o.click("#tab-write")
	o.await("#q0-options", "Yes")
	return o
}

func (o *office) launchAsItIs() {
	o.click("#tab-launch", "#launch")
	o.await("#tab-invitations", "")
}

// inspectAtBothWidths is for a tab of the desktop's width.
func (page *tab) inspectAtBothWidths(name string) {
	page.t.Helper()
	for _, width := range []int64{phone, desktop} {
		page.do(chromedp.EmulateViewport(width, 800))
		page.inspect(name)
	}
}

func TestASecondTabOverwritesNothingUnseen(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	another := func() *tab { return o.browser.open(t, desktop, evaluate[string](o.tab, "location.href")) }
	const refused = "changed in another tab"

	stale := another()
	stale.await("#q0-options", "Yes")
	o.click("#add-question")
	o.fill("q1-text", "In winter too?", "q1-options", "Always\nNever")
	o.click("#tab-import") // which waits until that is saved
	o.await("#import", "Next: launch")
	stale.fill("poll-title", "The old ferry")
	stale.await("#outcome", "Both your changes are saved")
	o.click("#tab-write")
	o.await("h1", "The old ferry")
	o.fill("q0-text", "Keep the ferry?")
	o.click("#tab-import")
	o.await("#import", "Next: launch")
	stale.fill("q0-text", "Sell it?")
	stale.await("#outcome", refused)
	stale.inspectAtBothWidths("console-second-tab")

	stale = another()
	stale.await("#import", "Next: launch")
	o.click("#column-header")
	o.await("#import", "1 row to mend")
	stale.fill("column-email", "0")
	stale.await("#outcome", refused)
	stale.click("#outcome button")
	stale.upload("file", smallRoll(t))
	stale.await("#outcome", refused)
	o.click("#column-header")
	o.await("#import", "Next: launch")
	o.click("#tab-write")
	o.await("#q1-options", "Always")

	o.launchAsItIs()
	stale = another()
	stale.click("#wording")
	o.click("#wording")
	o.fill("invitation-subject", "Please vote")
	o.click("#save-wording")
	o.await("body:not(:has(dialog))", "")
	stale.fill("invitation-subject", "Please do")
	stale.click("#save-wording")
	stale.await("dialog", refused)

	o.visit("#/settings")
	o.await("#save-mail", "") // since the last page has the same fields
	stale = another()
	stale.fill("mail-from", "polls@example.org", "mail-host", "localhost")
	o.fill("mail-from", "polls@example.org", "mail-host", "127.0.0.1")
	o.click("#save-mail")
	o.await("#outcome", "are saved")
	stale.click("#save-mail")
	stale.await("#outcome", refused)
}

func TestTheConsoleTellsOnlyOfMailThatWent(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	box, err := mailbox.Start(func(mailbox.Message) error { return nil })
	must(t, err)
	defer box.Close()
	received := func(subject string) (all []mailbox.Message) {
		for _, m := range box.Messages() {
			if strings.HasPrefix(m.Subject, subject) {
				all = append(all, m)
			}
		}
		return all
	}
	o.launchAsItIs()
	o.fill("mail-from", "polls@example.org", "mail-host", "127.0.0.1", "mail-port", fmt.Sprint(box.Port), "mail-per_minute", "6000", "test-to", "clerk@example.org")
	o.click("#wording")
	o.fill("reminder-subject", "For {Name}")
	o.click("#save-wording")
	o.await("dialog .outcome", "Nothing is filled in for {Name}")
	o.click("#close", "#send-test", "#test-reminder", "#send-test-reminder")
	o.await("#outcome", "A test of the reminder was sent")
	if len(received("[Test] Reminder")) != 1 {
		t.Error("no test of the reminder came")
	}
	o.click("#remind")
	o.await("dialog", "No invitation has gone from here")
	o.click("#confirm")
	if !eventually(func() bool { return len(received("Reminder")) == 5 }) {
		t.Fatalf("%d of 5 were reminded", len(received("Reminder")))
	}
	o.await("#invite", "Send 5 invitations")
	o.click("#invite.primary", "#confirm") // only the primary button asks
	o.await("#sent", "5 of 5 sent")
	if invited := received("Your vote"); len(invited) != 5 {
		t.Fatalf("the page says that 5 invitations were sent, and %d came", len(invited))
	}

	o.click("#remind-later")
	o.fill("reminder-at", "2020-01-01T09:00")
	o.click("#set-reminder")
	o.await("dialog", "That time has passed")
	o.click("#close")

	// The page has this button only while mail is waiting, which here is for no time at all.
	const pause = `fetch("/api/polls/" + location.hash.split("/")[2] + "/paused", {method: "PUT", body: "true", headers: {Authorization: "Bearer " + localStorage.token}}).then(r => r.ok)`
	if !evaluate[bool](o.tab, pause) {
		t.Fatal("sending could not be paused")
	}
	o.await("#resume", "")
	o.click("#remind", "#confirm")
	o.await("#reminders", "5 reminders are waiting, because sending is paused")
	o.await("#sent", "5 of 5 sent")
	o.inspectAtBothWidths("console-paused")
	o.click("#tab-turnout")
	o.await(".tiles .card", "Reached by email5")
	o.click("#tab-voters")
	o.addVoter("Add a voter", "late@example.org")
	o.await("#outcome", "Their invitation is waiting, because sending is paused")

	poll, err := voting.New(o.client).Open(t.Context(), 1)
	must(t, err)
	o.click("#voter-0")
	o.castWith(poll, received("Your vote")[0].Link(), []voting.Answer{{0}})
	o.await("main tr .pill.good", "Voted")
	o.click("#resend")
	o.await("dialog", "They have voted, so nothing was sent")
}

func TestCancellingNamesWhatComesBack(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{Priced: true})
	o.launchAsItIs()
	job, err := o.client.Job(t.Context(), 1)
	must(t, err)
	balance := func() uint64 {
		coins, err := o.client.Balance(t.Context(), job.Requested.Requester)
		must(t, err)
		return coins
	}
	before := balance()
	o.click("#cancel")
	o.await("dialog", "Every link stops working")
	promised := regexp.MustCompile(`[\d,]+ coins`).FindString(o.text("dialog"))
	o.inspectAtBothWidths("console-cancel")
	o.click("#confirm")
	o.await("#delete", "")
	refund := fmt.Sprint(balance()-before, " coins")
	if strings.ReplaceAll(promised, ",", "") != refund {
		t.Fatalf("the dialog promised %q, and %s came back", promised, refund)
	}
	o.await("#state", "Cancelled")
	o.await("main .notice", promised)
	o.inspectAtBothWidths("console-cancelled")

	explorer := o.browser.open(t, desktop, o.gateway+"/polls/1")
	explorer.await(".state .pill", "Cancelled")
	explorer.await(".notice", promised)
	explorer.inspectAtBothWidths("cancelled-poll")
	for _, text := range []string{explorer.text("main"), o.cli(t, "poll", "list"), o.cli(t, "poll", "show", "1")} {
		if strings.Contains(strings.ToLower(text), "failed") {
			t.Errorf("a cancelled poll is called failed:\n%s", text)
		}
	}
}

func TestThePagesWarnOfMembersThatAreAway(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{FoundFlags: []string{"--away-after=8s"}})
	o.launchAsItIs()
	explorer := o.browser.open(t, desktop, o.gateway+"/polls/1")
	explorer.await("main", "3 are present")
	o.await("#presence", "3 of the 3")

	o.Operators[0].Stop()
	explorer.await(".notice.warn", "2 of 3 members are present")
	explorer.await("tbody .mark", "Away")
	o.await("main .notice", "If fewer than 2 are left")
	explorer.inspectAtBothWidths("poll-at-risk")
	o.inspectAtBothWidths("console-at-risk")
	o.visit("#/")
	o.await("main tr", "At risk")
}

func TestTheConsoleReplacesALinkInEdition3(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	box, err := mailbox.Start(func(mailbox.Message) error { return nil })
	must(t, err)
	defer box.Close()
	open := func(address string) *tab {
		var link string
		if !eventually(func() bool {
			for _, m := range box.Messages() {
				if strings.Contains(m.To, address) {
					link = m.Link()
				}
			}
			return link != ""
		}) {
			t.Fatalf("no link came for %s", address)
		}
		return o.browser.incognito(t, "").open(t, phone, link)
	}
	o.launchAsItIs()
	o.fill("mail-from", "polls@example.org", "mail-host", "127.0.0.1", "mail-port", fmt.Sprint(box.Port), "mail-per_minute", "6000", "test-to", "clerk@example.org")
	o.click("#send-test", "#invite.primary", "#confirm")
	o.await("#sent", "5 of 5 sent")
	o.click("#tab-voters", "#voter-1")
	o.fill("replace-email", "right@example.org")
	o.inspect("edition3-console-replace")
	o.click("#replace")
	o.await("#outcome", "The old link can no longer vote")
	open(member(1)).awaitRefusal("This link has been withdrawn")

	page := open("right@example.org")
	page.click(input("q0", 0))
	fingerprint := page.encrypt()
	page.cast()
	page.wantReceipt("counted", fingerprint)
	o.await("main tr", "right@example.orgVoted")
	o.click("#tab-turnout")
	o.await("#turnout", "1 of 5")
	o.inspect("edition3-console-turnout")
}

func TestADraftThatChangedSinceItsReviewIsNotLaunched(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	stale := o.browser.open(t, desktop, evaluate[string](o.tab, "location.href"))
	stale.click("#tab-launch")
	stale.await("#launch", "Launch, and pay")
	o.fill("poll-title", "Half a tho")
	o.click("#tab-import") // which waits until that is saved
	o.await("#import", "Next: launch")
	stale.click("#launch")
	stale.await("#outcome", "Nothing was launched")
	o.launchAsItIs()
}

func TestAResultIsShownWhateverDrawsThePageAgain(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.launchAsItIs()
	for _, link := range o.savedLinks() {
		must(t, o.castIn(1, link, 0))
	}
	o.click("#tab-turnout")
	o.await("#turnout", "5 of 5")
	o.click("#close-early")
	o.await("#confirm", "")

	// The page no longer refreshes itself, so only the test has it drawn again.
	evaluate[bool](o.tab, `!!Object.defineProperty(document, "hidden", { value: true })`)
	o.click("#confirm")
	if !eventually(func() bool {
		return evaluate[bool](o.tab, `!!document.querySelector("#tab-result") ||
			!(document.querySelector("dialog[open], main[aria-busy]") || dispatchEvent(new Event("hashchange")))`)
	}) {
		t.Fatalf("no result came; the page says: %s", o.text("body"))
	}
	o.await("#answers", "5 votes")
}
