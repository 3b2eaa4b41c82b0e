package organiser

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// Nobody lies. The poll closes in an hour, and the computer starts once with its clock two hours fast, as after a change of time zone.
func TestAFastClockDropsAllInvitationsForGood(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	o.open()
	box := o.mailbox(func(mailbox.Message) error { return nil })
	o.stop()
	o.must(o.Outbox.Invite(o.id))
	o.must(o.Outbox.Remind(o.id, time.Now().Add(30*time.Minute)))
	withClockOff(t, o, network, 2*time.Hour)

	o.run()
	o.must(o.Outbox.Invite(o.id))
	status := o.await(func(s Status) bool { return s.Messages["waiting"] == 0 })
	if sent := len(box.Messages()) - 1; sent != 30 || status.Reminders[0].Missed {
		t.Errorf("the clock is right, the poll is %s and Invite was pressed again: %d of 30 invitations were sent; the messages are %v, and the reminder is %+v",
			status.Stage, sent, status.Messages, status.Reminders[0])
	}
}

func (o *office) nextMessage() store.Waiting {
	m, err := o.db.Messages.Next(o.id, store.Turn{Now: time.Now(), Reminders: true})
	o.must(err)
	return *m
}

// The session broke at one message while the clock was 200 s fast. Its second try is due at once, and the clock is now right.
func TestAMessageWaitsForAsLongAsTheClockWasFast(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	o.mailbox(func(mailbox.Message) error { return nil })
	o.stop()
	o.must(o.Outbox.Invite(o.id))
	o.must(o.db.Messages.Postpone(o.nextMessage(), "The connection to the mail server broke.", time.Now().Add(200*time.Second)))

	o.run()
	o.await(func(s Status) bool { return s.Messages["sent"] >= 29 })
	time.Sleep(2 * pace)
	if status := o.await(isOpen); status.Messages["waiting"] > 0 {
		t.Errorf("the messages are %v", status.Messages)
	}
}

// The mail server is well, but ends the session whenever it is given one message.
func TestOneMessageHoldsUpAllTheMail(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	var tries atomic.Int32
	box := o.mailbox(func(m mailbox.Message) error {
		if m.To != address(5) {
			return nil
		}
		tries.Add(1)
		return &smtp.SMTPError{Code: 421, Message: "cannot verify this recipient, closing the connection"}
	})
	o.must(o.Outbox.Invite(o.id))
	status := o.await(func(s Status) bool { return s.Messages["sent"] == 29 || tries.Load() >= 5 })
	if sent := len(box.Messages()) - 1; sent != 29 {
		t.Errorf("one message has been tried %d times, and %d of the other 29 are sent. The console says %q", tries.Load(), sent, status.MailTrouble)
	}
}

// Or "poll remind" would only ever try to finish that reminder.
func TestAReminderIsUnfinishedHoweverOftenTheServerHangsUp(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	o.stop()
	_, err := o.db.TestingOnlyDB().Exec("INSERT INTO messages (kind, poll, voter, serial) SELECT 'reminder', poll, id, serial FROM voters WHERE id = 5")
	o.must(err)
	m := o.nextMessage()
	for tries := range 2 * store.MaxTries {
		if got, err := o.Outbox.IsReminding(o.id); !got || err != nil {
			t.Errorf("after %d tries: %t, %v", tries, got, err)
		}
		o.must(o.db.Messages.Postpone(m, "hung up", time.Now()))
	}
}

// The console was shut with reminders waiting. At its next start the mail server is in reach, and the network not yet.
func TestThoseWhoHaveVotedAreToldThatTheyHaveNot(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	box := o.mailbox(func(mailbox.Message) error { return nil })
	o.stop()
	o.must(o.Outbox.Remind(o.id, time.Now()))
	o.must(o.catchUp(o.Context(), o.id))
	for voter := range uint32(10) {
		o.must(o.vote(o.link(voter)))
	}
	o.cut.Store(true)
	o.restart()
	time.Sleep(3 * time.Second)
	o.cut.Store(false)
	o.await(func(s Status) bool { return s.Messages["waiting"] == 0 })
	if sent := box.Messages()[1:]; len(sent) != 20 {
		t.Errorf("20 have not voted, and %d were sent %q", len(sent), strings.Split(sent[0].Body, "\n")[2])
	}
}

func TestAFullDiskRepeatsNoMessageAndIsShown(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	box := o.mailbox(func(m mailbox.Message) error {
		if m.To == address(5) {
			o.db.TestingOnlyDB().Exec("PRAGMA query_only = ON")
		}
		return nil
	})
	o.must(o.Outbox.Invite(o.id))
	o.await(func(s Status) bool { return s.MailTrouble != "" || len(box.Messages()) > 7 })
	_, err := o.db.TestingOnlyDB().Exec("PRAGMA query_only = OFF")
	o.must(err)
	if sent := len(box.Messages()) - 1; sent != 6 {
		t.Fatalf("%d messages have gone to 6 voters", sent)
	}
	o.await(func(s Status) bool { return s.Messages["sent"] == 30 && s.MailTrouble == "" })
	if sent := len(box.Messages()) - 1; sent != 30 {
		t.Errorf("%d messages have gone to 30 voters", sent)
	}
}

// A mailbox drops a message whose ID it has seen.
func TestAMessageAfterARestoreHasAnIDOfItsOwn(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	o.stop()
	resend := func(desk *office) string {
		o.must(desk.Outbox.Resend(o.id, 5))
		i, err := desk.issuer(o.id)
		o.must(err)
		v, err := desk.db.Voters.Get(o.id, 5)
		o.must(err)
		return outbox.Compose(i.Poll, i.links, desk.nextMessage(), v).ID
	}
	restored := o.elsewhere()
	first := resend(o)
	if resend(restored) == first {
		t.Error("a message that was asked for after the restore has the ID of an earlier one")
	}
	if resend(o) != first {
		t.Error("a message that is still waiting has changed its ID")
	}
}

func TestAWaitingReminderGivesWayToAFirstInvitation(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	box := o.mailbox(func(mailbox.Message) error { return nil })
	o.must(o.Outbox.Pause(o.id, true))
	o.must(o.Outbox.Remind(o.id, time.Now()))
	o.await(func(s Status) bool { return s.Progress == store.Progress{ToInvite: 30, Reminding: 30} })
	o.must(o.vote(o.link(0)))
	o.await(func(s Status) bool { return s.Progress == store.Progress{ToInvite: 29, Reminding: 29, NotNeeded: 1} })

	o.must(o.Outbox.Invite(o.id))
	status := o.await(func(s Status) bool { return s.Messages["waiting"] == 0 && s.Progress.Inviting == 0 })
	if sent := len(box.Messages()) - 1; sent != 29 || status.Progress != (store.Progress{Reached: 29, Invited: 29, NotNeeded: 1}) {
		t.Errorf("%d messages went to 29 voters, and the progress is %+v", sent, status.Progress)
	}
}
