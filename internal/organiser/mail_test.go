package organiser

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func TestEachMessageGoesOnce(t *testing.T) {
	inOffices(t, map[string]func(*office){
		"a member who has left holds nobody up":     leaverInLine,
		"polls take turns":                          pollsTakeTurns,
		"a poll with no site holds no other up":     pollWithNoSite,
		"a daily limit outlasts its messages":       limitOutlastsMessages,
		"an unconfirmed message goes twice at most": neverConfirmed,
		"unconfirmed messages use the daily limit":  unconfirmedUseTheLimit,
		"a new display name needs no test":          renamedSender,
	})
}

func takeAll(mailbox.Message) error { return nil }

func leaverInLine(o *office) {
	o.makeRollCalmly()
	o.stop()
	refusals := 0
	o.mailbox(func(m mailbox.Message) error {
		if m.To == "me@example.org" || refusals == outbox.MaxRefusals {
			return nil
		}
		refusals++
		return &smtp.SMTPError{Code: 550, Message: "over the limit"}
	})
	o.must(o.Outbox.Invite(o.id))
	o.sendFor(o.reopen(), 5*time.Second)
	o.must(o.AmendMember(o.Context(), o.id, 0, nil))
	o.must(o.Outbox.Pause(o.id, false))
	o.sendFor(o.reopen(), time.Minute)
	if s := o.status(); s.Messages["sent"] != 29 || s.MailTrouble != "" {
		o.Errorf("the messages are %v: %s", s.Messages, s.MailTrouble)
	}
}

// twoInviting leaves the desk stopped, at the second of two polls whose invitations are waiting.
func (o *office) twoInviting() (first string) {
	first = o.id
	second, err := o.Copy(first)
	o.must(err)
	for _, o.id = range []string{first, second} {
		o.open()
		o.stop()
	}
	o.mailbox(takeAll)
	o.must(o.Outbox.Invite(first))
	o.must(o.Outbox.Invite(second))
	return first
}

func pollsTakeTurns(o *office) {
	o.twoInviting()
	o.sendFor(o.reopen(), 10*time.Minute/perMinute)
	if s := o.status(); s.Messages["sent"] != 5 {
		o.Errorf("of ten messages, the second poll's are %v", s.Messages)
	}
}

func pollWithNoSite(o *office) {
	o.must(o.db.Change(o.twoInviting(), func(_ *store.Tables, p *Poll) error {
		p.Job.Requested.Gateways = nil
		return p.SetJob(p.Job)
	}))
	o.sendFor(o.reopen(), time.Minute)
	if s := o.status(); s.Messages["sent"] != 30 {
		o.Errorf("the second poll's messages are %v", s.Messages)
	}
}

func limitOutlastsMessages(o *office) {
	o.open()
	o.stop()
	box := o.mailbox(takeAll)
	settings, err := o.Outbox.Mail()
	o.must(err)
	settings.PerDay = 10
	o.must(o.Outbox.SetMail(settings))
	var backup bytes.Buffer
	o.must(o.Backup(&backup, passphrase))
	invite := func(after string) {
		o.must(o.Outbox.Invite(o.id))
		o.sendFor(o.reopen(), 5*time.Second)
		if sent := len(box.Messages()) - 1; sent != 10 {
			o.Fatalf("%d messages have gone after %s", sent, after)
		}
	}
	invite("the launch")

	_, err = o.Restore(&backup, typing(passphrase))
	o.must(err)
	invite("a restore")

	again, err := o.Copy(o.id)
	o.must(err)
	o.must(o.Cancel(o.Context(), o.id))
	o.run()
	o.await(func(s Status) bool { return s.Stage == Failed })
	o.stop()
	o.must(o.Delete(o.id))
	o.id = again
	o.open()
	o.stop()
	invite("a deletion")
}

func neverConfirmed(o *office) {
	o.open()
	o.stop()
	copies := make(chan string, 100)
	o.mailbox(func(m mailbox.Message) error {
		if m.To != address(5) {
			return nil
		}
		copies <- m.To
		return &smtp.SMTPError{Code: 1, EnhancedCode: smtp.NoEnhancedCode, Message: "which is no reply"}
	})
	o.must(o.Outbox.Invite(o.id))
	o.sendFor(o.reopen(), 20*time.Minute)
	v, err := o.Voters(o.id, "failed", "")
	o.must(err)
	if len(copies) != 2 || len(v) != 1 || !strings.Contains(v[0].Message.Detail, "may have gone") || o.status().Messages["sent"] != 29 {
		o.Errorf("it went %d times, and these have failed: %+v", len(copies), v)
	}
}

func unconfirmedUseTheLimit(o *office) {
	o.open()
	o.stop()
	copies := make(chan string, 100)
	o.mailbox(func(m mailbox.Message) error {
		if m.To == "me@example.org" {
			return nil
		}
		copies <- m.To
		return &smtp.SMTPError{Code: 1, EnhancedCode: smtp.NoEnhancedCode, Message: "which is no reply"}
	})
	settings, err := o.Outbox.Mail()
	o.must(err)
	settings.PerDay = 3
	o.must(o.Outbox.SetMail(settings))
	o.must(o.Outbox.Invite(o.id))
	for range 2 {
		if o.sendFor(o.reopen(), 5*time.Minute); len(copies) != settings.PerDay {
			o.Fatalf("the server has taken %d", len(copies))
		}
	}
}

func renamedSender(o *office) {
	o.open()
	o.mailbox(takeAll)
	for _, from := range []string{"Our Club <polls@example.org>", "Our Club <other@example.org>"} {
		settings, err := o.Outbox.Mail()
		o.must(err)
		settings.From = from
		o.must(o.Outbox.SetMail(settings))
		if settings, _ = o.Outbox.Mail(); settings.Tested != strings.Contains(from, "polls@") {
			o.Errorf("from %s, tested is %t", from, settings.Tested)
		}
	}
}

// launchQuietly leaves the desk stopped, since a wait for its lock would hold up simulated time.
func (o *office) launchQuietly() {
	o.open()
	o.stop()
}

func TestARestorePausesAPollThatWasExtendedSince(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		o.launchQuietly()
		var backup bytes.Buffer
		o.must(o.Backup(&backup, passphrase))
		o.must(o.Extend(t.Context(), o.id, time.Now().Add(5*time.Minute)))
		time.Sleep(4 * time.Minute)
		_, err := o.Restore(&backup, typing(passphrase))
		o.must(err)
		o.must(o.Refresh(t.Context(), o.id))
		if s := o.status(); s.Stage != Voting || !s.Paused {
			t.Errorf("the poll is %s, and paused is %t", s.Stage, s.Paused)
		}
	})
}

func TestLinksFollowTheGateways(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		o.launchQuietly()
		settings := n.Genesis.Settings
		settings.Gateways = settings.Gateways[1:]
		n.Amend(1, settings)
		time.Sleep(10 * time.Second)
		o.must(o.Refresh(t.Context(), o.id))
		for _, link := range []string{o.link(0), o.link(1), o.link(2), o.status().Page} {
			if !strings.HasPrefix(link, settings.Gateways[0].URL) {
				t.Errorf("%.40s leads to a dropped gateway", link)
			}
		}
	})
}

// Version 2 noted only the votes of those whom it listed.
func TestAVoteThatAnOldConsolePassedOverIsFound(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		o.must(o.db.Change(o.id, func(tx *store.Tables, p *Poll) error {
			p.Marked = 0
			return nil
		}))
		_, err := o.db.TestingOnlyDB().Exec("DELETE FROM turnout WHERE serial = 1")
		o.must(err)
		o.refreshed.forget(o.id)
		for range 3 {
			o.must(o.Refresh(t.Context(), o.id))
		}
		if !o.refreshed.within(o.id, freshFor) {
			t.Error("it never learns who has voted, so no reminder can go")
		}
	})
}

func TestADeadGatewayDelaysNoRefresh(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		o.launchQuietly()
		n.Gateways[1].Kill()
		time.Sleep(10 * time.Second)
		began := time.Now()
		o.must(o.Refresh(t.Context(), o.id))
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
