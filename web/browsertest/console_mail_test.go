package browsertest

import (
	"fmt"
	"strings"

	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

const delivered = addressed - undeliverable

func (o *office) send() {
	o.await("h1", "spring ballot")
	o.fill("mail-from", "Harbour Residents <polls@harbour.example>", "mail-host", o.mail.smtpHost, "mail-port", o.mail.smtpPort,
		"mail-per_minute", "600000", "mail-user", mailUser, "mail-password", "wrong", "test-to", "clerk@example.org")
	o.click("#invite")
	o.await("#outcome", "test message first")
	o.click("#send-test")
	o.await("#outcome", "refused the user name or password")
	o.inspect("console-mail")
	o.fill("mail-password", mailPassword)
	o.click("#send-test")
	o.await("#outcome", "The test message was sent")
	for _, link := range o.mail.links("clerk@example.org") {
		if !strings.HasSuffix(link, "/results/1") || strings.Contains(link, "#") {
			o.t.Errorf("the test message links to more than the public page: %s", link)
		}
	}
	letters := o.opened("#letters")
	letters.await("h1", "Letters to print: 25")
	letters.inspect("console-letters")

	poll := o.hash()
	o.click("#invite.primary", "#confirm")
	eventually(func() bool { return o.mail.total() > 300 })
	o.kill()
	if sent := o.mail.total(); sent >= delivered {
		o.t.Fatalf("the console had sent all %d before it was killed", sent)
	}
	o.await("main", "The console has stopped")
	o.startConsole()
	o.visit(poll + "/invitations")
	o.await("#sent", "waiting")
	o.inspect("console-sending")
	o.awaitMail(1 + delivered)
	o.await("#sent", "4,900 of 4,901 sent")

	invited, repeats := o.mail.received("Your vote"), 0
	for _, n := range invited {
		repeats += n - 1
	}
	if len(invited) != delivered || repeats > 1 {
		o.t.Errorf("%d of %d were invited, with %d repeats after one crash", len(invited), delivered, repeats)
	}
}

// awaitMail waits for as long as messages keep coming.
func (o *office) awaitMail(total int) {
	for had := o.mail.total(); had < total; had = o.mail.total() {
		if !eventually(func() bool { return o.mail.total() >= min(total, had+500) }) {
			o.t.Fatalf("%d of %d messages came; the page says: %s", o.mail.total(), total, o.text("main"))
		}
	}
}

func (o *office) voteFrom(link string) *tab {
	page := o.browser.incognito(o.t, "").open(o.t, phone, link)
	page.click(input("q0", 1), input("q1-0", 3), input("q1-1", 2))
	page.encrypt()
	page.cast()
	return page
}

func (o *office) voteAndReplace() {
	links := o.mail.links(member(0))
	if len(links) != 2 || links[0] == links[1] {
		o.t.Fatalf("the invitation has the links %v", links)
	}
	o.voteFrom(links[0]).awaitScreen("counted")
	poll, err := voting.New(o.client).Open(o.t.Context(), 1)
	must(o.t, err)

	o.click("#tab-voters", "#only-failed")
	o.await("main tbody:has(> tr:only-child)", "The mail server refused this address")
	o.click("#only-all", "#voter-1")
	o.fill("replace-email", "right@example.org")
	o.inspect("console-replace")
	o.click("#replace")
	o.await("#outcome", "The old link can no longer vote")
	o.browser.incognito(o.t, "").open(o.t, phone, o.mail.links(member(1))[0]).awaitRefusal("This link has been withdrawn")
	o.castWith(poll, o.mail.links("right@example.org")[0], []voting.Answer{{0}, {1, 1}})

	// This one votes while the dialog is open.
	o.click("#voter-2")
	o.castWith(poll, o.mail.links(member(2))[1], []voting.Answer{{0}, {1, 1}})
	o.click("#replace")
	o.await("dialog", "used to vote, so it cannot be replaced")
	o.click("#close", "#add-voter")
	o.fill("new-name", "Late Comer", "new-email", strings.ToUpper(member(4)), "new-group-0", "South bank")
	o.click("#add")
	o.await("dialog", "is a voter already")
	o.fill("new-email", "late@example.org")
	o.click("#add")
	o.castWith(poll, o.mail.links("late@example.org")[0], []voting.Answer{{0}, {1, 1}})
	o.await("main tr", "right@example.orgSouth bankVoted")
	o.inspect("console-voters")
	o.do(chromedp.EmulateViewport(phone, 800))
	o.inspect("console-voters")
	o.do(chromedp.EmulateViewport(desktop, 800))

	o.click("#tab-turnout")
	o.await("#turnout li", "Everyone4 of 4,927")
	o.await("#turnout li", "South bank2 of ")
	o.inspect("console-turnout")
	wantAll(o.t, o.cli(o.t, "poll", "show", "1", "--json"), fmt.Sprintf(`"voters":%d`, members+1))
}

func (o *office) remind() {
	const others = delivered - 3 // the late comer has voted too
	before := o.mail.total()
	o.click("#tab-invitations", "#remind-later", "#set-reminder")
	o.await("#reminders", "to come")
	o.click("#remind", "#confirm")
	o.await("#reminders", "queued for 4,897 voters")
	o.awaitMail(before + others)
	reminded := o.mail.received("Reminder")
	for _, voter := range []string{member(0), member(1), member(2), "right@example.org", "late@example.org"} {
		if reminded[voter] > 0 {
			o.t.Errorf("%s was reminded", voter)
		}
	}
	if len(reminded) != others {
		o.t.Errorf("%d were reminded, not %d", len(reminded), others)
	}
}
