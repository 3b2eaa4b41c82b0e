package browsertest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/emersion/go-smtp"

	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
)

// inviteThrough sends the invitations of the page that is open.
func (o *office) inviteThrough(admit func(mailbox.Message) error) *mailbox.Mailbox {
	box, err := mailbox.Start(admit)
	must(o.t, err)
	o.t.Cleanup(func() { box.Close() })
	o.fill("mail-from", "polls@example.org", "mail-host", "127.0.0.1", "mail-port", fmt.Sprint(box.Port), "mail-per_minute", "6000", "test-to", "clerk@example.org")
	o.click("#send-test")
	o.await("#outcome", "The test message was sent")
	o.click("#invite.primary", "#confirm")
	o.await("#sent", "4 of 4 sent")
	return box
}

// mailTo waits for a message that has some words in its subject or its text.
func (o *office) mailTo(box *mailbox.Mailbox, to, words string) mailbox.Message {
	o.t.Helper()
	var found mailbox.Message
	if !eventually(func() bool {
		return slices.ContainsFunc(box.Messages(), func(m mailbox.Message) bool {
			found = m
			return strings.Contains(m.To, to) && strings.Contains(m.Subject+m.Body, words)
		})
	}) {
		o.t.Fatalf("%s got no message with %q; the page says: %s", to, words, o.text("main"))
	}
	return found
}

// launchTwoContests leaves polls 2 and 3 open to all.
func (o *office) launchTwoContests() {
	o.click("#tab-meeting", "#new-election-on-roll", "#add-contest", "#more")
	o.fill("poll-title", "Elections", "poll-min_ballots", "1", "c0-title", "President", "c0-q0-options", "Ada\nBram")
	o.click("#add-contest")
	o.fill("c1-title", "Treasurer", "c1-q0-options", "Chen\nDara")
	o.launchAsItIs()
}

func TestAMemberWhoHasVotedInPartIsRemindedAndGetsANewLink(t *testing.T) {
	o := officeWithGroups(t, fourMembers)
	o.launchTwoContests()
	box := o.inviteThrough(func(mailbox.Message) error { return nil })
	ann, bo := o.mailTo(box, "ann@", "Your vote").Link(), o.mailTo(box, "bo@", "Your vote").Link()
	must(t, errors.Join(o.castIn(2, ann, 0), o.castIn(2, bo, 0), o.castIn(3, bo, 0)))
	o.click("#tab-voters", "#only-not-voted")
	o.wantTexts(".who strong, .folds .pill", "Ann", "Voted in part", "Cy", "Not voted", "Di", "Not voted")
	o.click("#tab-invitations", "#remind", "#confirm")
	o.await("#reminders", "queued for 3 voters")
	o.mailTo(box, "ann@", "You still have a vote to cast")

	o.click("#tab-voters", "#voter-0", "#replace")
	o.await("#outcome", "Their invitation is waiting")
	must(t, o.castIn(3, o.mailTo(box, "ann@", "a new link").Link(), 0))
	o.click("#voter-1", "#replace")
	o.mailTo(box, "bo@", "a new link")
}

func TestTheConsoleSaysWhoHasNotHadTheirNewLink(t *testing.T) {
	o := officeWithGroups(t, fourMembers)
	o.savedLinks()
	give := func(giver, holder string) {
		o.click("#tab-proxies")
		o.offerProxy(giver, holder)
		o.click("#give-proxy")
		o.await("table", giver)
	}
	const noNotice = "main:not(:has(#new-links))"
	give("bo@example.org", "ann@example.org")
	o.await("main", "1 member has not had their new link")
	o.opened("#new-letters").await("main, body", "Ann")
	o.await(noNotice, "")

	o.click("#tab-attendance", "#end-meeting", "#confirm")
	o.await("#new-links", "")
	o.inspectAtBothWidths("console-new-links")
	o.click("#see-new-links")
	o.wantTexts(".who strong", "Bo")

	o.click("#tab-invitations")
	box := o.inviteThrough(func(m mailbox.Message) error {
		if strings.Contains(m.To, "di@") && strings.HasPrefix(m.Subject, "With proxies") {
			return &smtp.SMTPError{Code: 550, EnhancedCode: smtp.EnhancedCode{5, 1, 1}, Message: "no such mailbox"}
		}
		return nil
	})
	o.await(noNotice, "")
	give("bo@example.org", "ann@example.org")
	o.mailTo(box, "ann@", "With proxies (1)")
	give("cy@example.org", "di@example.org")
	o.await("main", "1 member has not had their new link")
	o.click("#tab-meeting")
	o.await("#meeting", "")
	o.click("#see-new-links")
	o.wantTexts(".who strong, .mark", "Di", "Invitation refused")
}

func TestDeletingAnElectionSaysWhatBecomesOfItsRoll(t *testing.T) {
	o := officeWithGroups(t, fourMembers)
	o.launchTwoContests()
	o.click("#cancel", "#confirm")
	o.click("#delete")
	o.await("dialog", "Its roll, “The union”, stays, with every member's name and address")
	o.click("#delete-roll", "#confirm")
	o.wantTexts(".row-link", "The ferry")
}

func TestTheConsoleWaitsForNoMemberWhoHasLeft(t *testing.T) {
	o := officeWithGroups(t, fourMembers)
	o.launchTwoContests()
	o.click("#tab-voters", "#voter-1", "#remove-member", "#confirm")
	o.await("#outcome", "no longer a member")
	o.click("#tab-turnout")
	o.await(".tiles", "0 of 3 members")
	o.click(".tiles a")
	o.wantTexts(".who strong", "Ann", "Cy", "Di")
	o.click("#tab-turnout", "#turnout a")
	o.await(".tiles", "0 of 4 voters, of whom 1 left or moved without voting")
	o.click(".tiles a")
	o.wantTexts(".who strong", "Ann", "Cy", "Di")
}
