package organiser

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/mailtest"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
)

// inOffices runs tests side by side on one network.
func inOffices(t *testing.T, tests map[string]func(*office)) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4)})
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newOffice(t, network))
		})
	}
}

func TestMailProviders(t *testing.T) {
	inOffices(t, map[string]func(*office){
		"tokens outlast lost replies and restarts": tokensLast,
		"a token goes to no other server":          tokenStays,
		"throttling needs no person":               throttled,
		"greylisting is not taken for throttling":  greylisted,
		"a daily budget outlasts a restart":        budgeted,
		"the review warns of slow mail":            warnedOfSlowMail,
	})
}

func (o *office) authorise() error {
	page, await, err := o.Outbox.AuthoriseMail()
	o.must(err)
	go http.Get(page)
	return await(o.Context())
}

// provider opens the poll, leaves the desk stopped, and sends the test message.
func (o *office) provider() *mailtest.Provider {
	p := mailtest.Start(o)
	o.open()
	o.stop()
	o.must(o.Outbox.SetMail(outbox.Mail{Server: p.Server, PerMinute: perMinute}))
	o.refused(o.Outbox.SendTest(o.Context(), o.id, "me@example.org"), "Sign in")
	p.Tokens.Lose.Store(1)
	o.refused(o.authorise(), "no answer")
	o.must(o.authorise())
	o.must(o.Outbox.SendTest(o.Context(), o.id, "me@example.org"))
	return p
}

// reopen is restart for a test that takes the sender's steps itself.
func (o *office) reopen() *outbox.Sender {
	o.must(o.Close())
	var err error
	o.Desk, err = Open(o.config)
	o.must(err)
	return o.Outbox.NewSender("")
}

// age makes it so much later for the messages.
func (o *office) age(by time.Duration) {
	const lastOrdinal = 2 // the least values set an order, and are no times
	_, err := o.db.TestingOnlyDB().Exec("UPDATE messages SET time_ms = time_ms - ? WHERE time_ms > ?", by.Milliseconds(), lastOrdinal)
	o.must(err)
	_, err = o.db.TestingOnlyDB().Exec("UPDATE sendings SET time_ms = time_ms - ?", by.Milliseconds())
	o.must(err)
}

// sendFor runs a sender through a span of time, without waiting for it, and returns how many steps it took.
func (o *office) sendFor(s *outbox.Sender, span time.Duration) (steps int) {
	defer s.HangUp()
	for ; span > 0 && o.status().HasMailToSend(); steps++ {
		wait := s.Step(o.Context())
		o.age(wait)
		span -= wait
	}
	return steps
}

// storedMail has the secrets too.
func (o *office) storedMail() (settings outbox.Mail) {
	o.must(o.db.Settings.Get("mail", &settings))
	return settings
}

func (o *office) status() Status { return o.await(func(Status) bool { return true }) }

func tokensLast(o *office) {
	p := o.provider()
	o.must(o.Outbox.Invite(o.id))
	for restart := range 6 {
		p.Tokens.Lose.Store(int32(restart % 2))
		o.sendFor(o.reopen(), 1)
	}
	s := o.reopen()
	o.sendFor(s, 1)
	given := p.Tokens.Given.Load()
	o.sendFor(s, 1)
	p.Tokens.Lapse()
	o.sendFor(s, 1)
	if sent, renewed := len(p.Taken())-1, p.Tokens.Given.Load()-given; sent != 6 || renewed != 1 {
		o.Fatalf("%d of 6 messages went, and one lapse took %d tokens: %s", sent, renewed, o.status().MailTrouble)
	}

	p.Tokens.Revoke()
	o.sendFor(s, 1)
	o.refused(Problem(o.status().MailTrouble), "sign in again")
	o.must(o.authorise())
	o.must(o.Outbox.SendTest(o.Context(), o.id, "me@example.org"))
	if o.sendFor(s, time.Minute); len(p.Taken()) != 2+30 {
		o.Errorf("%d messages went", len(p.Taken()))
	}
}

func tokenStays(o *office) {
	o.provider()
	shown, err := o.Outbox.Mail()
	o.must(err)
	page, _ := json.Marshal(shown)
	file, err := os.ReadFile(o.db.Path())
	if o.must(err); bytes.Contains(append(file, page...), []byte(mailtest.RefreshPrefix)) {
		o.Error("the refresh token can be read in the file or by the page")
	}
	for change, edit := range map[string]func(*outbox.Mail){
		"rate": func(m *outbox.Mail) { m.PerDay = 5 }, "host": func(m *outbox.Mail) { m.Host = "localhost" },
		"user": func(m *outbox.Mail) { m.User = "other" }, "service": func(m *outbox.Mail) { m.OAuth.TokenURL += "/other" },
	} {
		o.must(o.Outbox.SetMail(shown))
		o.must(o.authorise())
		changed := shown
		edit(&changed)
		o.must(o.Outbox.SetMail(changed))
		if now, _ := o.Outbox.Mail(); now.Authorised != (change == "rate") {
			o.Errorf("with another %s, the token is kept: %t", change, now.Authorised)
		}
	}
}

func throttled(o *office) {
	p := o.provider()
	o.must(o.Outbox.Invite(o.id))
	s := o.Outbox.NewSender("")
	for _, command := range []string{"rcpt", "data", "mail"} {
		relent := p.Throttle(command)
		tries := o.sendFor(s, time.Hour)
		if now := o.status(); tries > 45 || now.Paused || now.MailTrouble != "" || now.Messages["waiting"] != 30 || !strings.Contains(now.MailDelay, "slow down") {
			o.Fatalf("an hour of 4xx to %s had %d tries, and left %+v", command, tries, now)
		}
		relent()
	}
	o.age(time.Hour)
	if o.sendFor(s, time.Minute); len(p.Taken()) != 1+30 || o.status().MailDelay != "" {
		o.Errorf("%d messages went", len(p.Taken()))
	}
}

func greylisted(o *office) {
	o.open()
	o.stop()
	var seen sync.Map
	box := o.mailbox(func(m mailbox.Message) error {
		if _, again := seen.LoadOrStore(m.To, nil); again || m.To == "me@example.org" {
			return nil
		}
		return &smtp.SMTPError{Code: 451, Message: "greylisted"}
	})
	o.must(o.Outbox.Invite(o.id))
	o.sendFor(o.Outbox.NewSender(""), 5*time.Minute)
	if sent := box.Messages(); len(sent) != 1+30 || strings.Count(sent[1].HTML, `<a clicktracking="off" `) != 2 {
		o.Errorf("five minutes left %v; the last was %s", o.status().Messages, sent[len(sent)-1].HTML)
	}
}

func budgeted(o *office) {
	p := o.provider()
	o.must(o.Outbox.SetMail(outbox.Mail{Server: p.Server, PerMinute: perMinute, PerDay: 12}))
	o.must(o.Outbox.Invite(o.id))
	for _, want := range []int{12, 24, 30} {
		o.sendFor(o.reopen(), 5*time.Second)
		o.age(23 * time.Hour)
		o.sendFor(o.reopen(), 5*time.Second)
		if now := o.status(); len(p.Taken()) != 1+want || strings.Contains(now.MailDelay, "12 messages a day") != (want < 30) || (now.MailWarning != "") != (want < 30) {
			o.Fatalf("want %d sent: %+v", want, now)
		}
		o.age(time.Hour)
	}
}

func warnedOfSlowMail(o *office) {
	for perDay, want := range map[int]bool{0: false, 30: false, 29: true} {
		o.must(o.Outbox.SetMail(outbox.Mail{PerDay: perDay}))
		review, err := o.Review(o.Context(), o.id)
		if o.must(err); strings.Contains(strings.Join(review.Warnings, ""), "after the poll has closed") != want {
			o.Errorf("at %d a day, the warnings are %q", perDay, review.Warnings)
		}
	}
}

func TestBugARefreshTokenThatWorksOnceIsLostByACommand(t *testing.T) {
	if bugtest.Open(t, `run 2: .*invalid_grant`) {
		return
	}
	o, _ := newLoneOffice(t)
	o.provider().Tokens.Once.Store(true)
	lent := o.storedMail()
	for run := range 2 {
		o.config.Mail = new(lent)
		o.reopen()
		if err := o.Outbox.SendTest(o.Context(), o.id, "me@example.org"); err != nil {
			o.Errorf("run %d: %v", run+1, err)
		}
	}
}

func TestBugARefreshTokenThatWorksOnceIsLostWithItsRenewal(t *testing.T) {
	if bugtest.Open(t, `refused the sign-in.*invalid_grant`) {
		return
	}
	o, _ := newLoneOffice(t)
	p := o.provider()
	p.Tokens.Once.Store(true)
	p.Tokens.Lose.Store(1) // which is all that the provider sees of a kill
	o.reopen()
	o.Outbox.SendTest(o.Context(), o.id, "me@example.org")
	o.reopen()
	if err := o.Outbox.SendTest(o.Context(), o.id, "me@example.org"); err != nil {
		o.Error(err)
	}
}

func TestBugAServerThatConfirmsNothingGivesSeveralVotersTwoCopies(t *testing.T) {
	if bugtest.Open(t, `\d+ voters have two copies`) {
		return
	}
	o, _ := newLoneOffice(t)
	o.open()
	o.stop()
	var seen sync.Map
	repeats := make(chan string, 100)
	o.mailbox(func(m mailbox.Message) error {
		if m.To == "me@example.org" {
			return nil
		}
		if _, again := seen.LoadOrStore(m.To, nil); again {
			repeats <- m.To
		}
		return &smtp.SMTPError{Code: 1, EnhancedCode: smtp.NoEnhancedCode, Message: "which is no reply"}
	})
	o.must(o.Outbox.Invite(o.id))
	if o.sendFor(o.reopen(), 3*time.Hour); len(repeats) > 1 {
		o.Errorf("%d voters have two copies", len(repeats))
	}
}
