package organiser

import (
	"archive/zip"
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/emersion/go-smtp"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func lostLaunch(o *office) {
	o.refused(o.Launch(o.Context(), o.id, 0), "price has risen")
	o.losingReply(func(ctx context.Context) error { return o.Launch(ctx, o.id, funds) })
	o.refused(o.SaveDraft(o.id, draft("2h")), "cannot be changed")
	o.must(o.Launch(o.Context(), o.id, funds))
	o.restart()
	o.await(isOpen)
	o.wantOnePoll()
}

// expire makes the stored request look as it will in ten minutes.
func (o *office) expire(id string) {
	c, key, err := o.account()
	o.must(err)
	signed, err := records.SignWrite(key, c.Genesis().ID(), time.Now().Add(-time.Minute), &api.Write{Action: &api.Write_Request{Request: &api.JobSpec{}}})
	o.must(err)
	request, err := proto.Marshal(signed)
	o.must(err)
	o.must(o.db.Set(id, func(p *Poll) { p.Request = request }))
}

func expiredLaunch(o *office) {
	// The first request never arrived.
	o.expire(o.id)
	o.must(o.db.Set(o.id, func(p *Poll) { p.Registrar = make([]byte, 32) }))
	o.run()
	o.await(func(s Status) bool { return s.Stage == Draft && strings.Contains(s.Notice, "was not launched") })
	o.stop()

	o.losingReply(func(ctx context.Context) error { return o.Launch(ctx, o.id, funds) })
	o.expire(o.id)
	o.restart()
	o.await(isOpen)
	o.wantOnePoll()
}

// backUp returns a function that restores the desk as it is now.
func (o *office) backUp() func() {
	var backup bytes.Buffer
	o.must(o.Backup(&backup, passphrase))
	return func() {
		saved, err := o.Restore(&backup, typing(passphrase))
		o.must(err)
		_, err = os.Stat(saved)
		o.must(err)
	}
}

func restoredDraft(o *office) {
	restore := o.backUp()
	o.open()
	link := o.link(3)
	restore()
	o.must(o.Launch(o.Context(), o.id, funds))
	o.await(isOpen)
	o.wantOnePoll()
	if o.link(3) != link {
		o.Error("the restored desk makes other links")
	}
	voters, err := o.Voters(o.id, "all", "")
	if err != nil || slices.IsSortedFunc(voters, func(a, b Voter) int { return int(a.Serial) - int(b.Serial) }) {
		o.Errorf("voter numbers are in the roll's order, or %v", err)
	}
}

func lostRevocation(o *office) {
	o.open()
	o.stop()
	old := o.link(5)
	o.losingReply(func(ctx context.Context) error { return o.Replace(ctx, o.id, 5, "new@example.org") })
	if o.link(5) != old {
		o.Fatal("there is a new link before the old one is known to be revoked")
	}
	o.restart()
	o.await(func(Status) bool { return o.link(5) != old })
	if err := o.vote(old); api.ReasonOf(err) != api.Reason_REASON_REVOKED {
		o.Errorf("the old link gets %v", err)
	}
	o.must(o.vote(o.link(5)))
	o.refused(o.Replace(o.Context(), o.id, 5, "third@example.org"), "used to vote")
}

func cutOff(o *office) {
	o.cut.Store(true)
	o.refused(o.Launch(o.Context(), o.id, funds), "cannot be reached")
	o.must(o.SaveDraft(o.id, draft("2h")))
	o.cut.Store(false)
	o.open()
	o.wantOnePoll()
}

func failingMail(o *office) {
	o.open()
	var seen atomic.Int32
	box := o.mailbox(func(m mailbox.Message) error {
		switch n := seen.Add(1); {
		case n == 10:
			return &smtp.SMTPError{Code: 421, Message: "going down"}
		case m.To == address(20):
			return &smtp.SMTPError{Code: 550, Message: "no such user"}
		case m.To == address(21):
			return &smtp.SMTPError{Code: 451, Message: "greylisted"}
		}
		return nil
	})
	o.must(o.Outbox.Invite(o.id))
	status := o.await(func(s Status) bool { return s.Messages["sent"] == 28 && s.MailTrouble == "" })
	voters, err := o.Voters(o.id, "all", "")
	o.must(err)
	refused, deferred := voters[20].Message, voters[21].Message
	if refused.State != "failed" || !strings.Contains(refused.Detail, "no such user") || deferred.State != "waiting" || len(box.Messages()) != 1+28 {
		o.Errorf("%v, with %v and %v, and %d taken", status.Messages, refused, deferred, len(box.Messages()))
	}
}

func oneBeforeMany(o *office) {
	o.open()
	box := o.mailbox(func(mailbox.Message) error { return nil })
	o.stop()
	o.must(o.Outbox.Invite(o.id))
	o.must(o.Outbox.Resend(o.id, 25))
	o.must(o.Replace(o.Context(), o.id, 20, "new@example.org"))
	o.must(o.AddVoter(o.Context(), o.id, roll.Voter{Email: "late@example.org", Weight: 1}))
	o.run()
	o.await(func(s Status) bool { return s.Messages["sent"] == 31 })
	var order []string
	for _, m := range box.Messages()[1:] {
		order = append(order, m.To)
	}
	if want := []string{address(25), "new@example.org", "late@example.org", address(0)}; !slices.Equal(order[:4], want) || slices.Contains(order, address(20)) {
		o.Errorf("they went to %v", order)
	}
}

func dailyLimit(o *office) {
	o.open()
	var full atomic.Bool
	box := o.mailbox(func(mailbox.Message) error {
		if full.Load() {
			return &smtp.SMTPError{Code: 550, Message: "daily limit"}
		}
		return nil
	})
	full.Store(true)
	o.must(o.Outbox.Invite(o.id))
	if s := o.await(func(s Status) bool { return s.Paused }); s.Messages["failed"] != outbox.MaxRefusals {
		o.Errorf("it paused at %v", s.Messages)
	}
	full.Store(false)
	began := time.Now()
	o.must(o.Outbox.Invite(o.id))
	o.await(func(s Status) bool { return s.Messages["sent"] == 30 })
	if taken := len(box.Messages()); taken != 1+30 {
		o.Errorf("%d messages were taken", taken)
	}
	if took := time.Since(began); took < 29*time.Minute/perMinute {
		o.Errorf("30 messages took only %v", took)
	}
}

// The addresses that it took to notice the limit are good ones.
func limitedReminder(o *office) {
	o.open()
	var full atomic.Bool
	o.mailbox(func(mailbox.Message) error {
		if full.Load() {
			return &smtp.SMTPError{Code: 550, Message: "daily limit"}
		}
		return nil
	})
	full.Store(true)
	o.must(o.Outbox.Remind(o.id, time.Now()))
	o.await(func(s Status) bool { return s.Paused })
	full.Store(false)
	o.must(o.Outbox.Pause(o.id, false))
	if s := o.await(func(s Status) bool { return s.Messages["waiting"] == 0 }); s.Messages["sent"] != 30 {
		o.Errorf("going on left %v", s.Messages)
	}
}

// More addresses are dead than would pause the sending if they were refused in a row, as they are when all are tried again.
func deadAddresses(o *office) {
	o.open()
	var revived atomic.Bool
	o.mailbox(func(m mailbox.Message) error {
		for voter := range 30 {
			if m.To == address(voter) && voter%6 != 5 && (voter != 28 || !revived.Load()) {
				return &smtp.SMTPError{Code: 550, Message: "no such user"}
			}
		}
		return nil
	})
	for _, want := range []int{5, 6} {
		o.must(o.Outbox.Invite(o.id))
		if s := o.await(func(s Status) bool { return s.Paused || s.Messages["waiting"] == 0 }); s.Paused || s.Messages["sent"] != want {
			o.Fatalf("paused: %t, with %v", s.Paused, s.Messages)
		}
		revived.Store(true)
	}
}

func dueWhileShut(o *office) {
	o.must(o.SaveDraft(o.id, draft("30s")))
	o.open()
	box := o.mailbox(func(mailbox.Message) error { return nil })
	o.stop()
	o.must(o.Outbox.Remind(o.id, time.Now()))
	o.must(o.vote(o.link(7)))
	o.restart()
	status := o.await(func(s Status) bool { return s.Messages["sent"] == 29 })
	for _, m := range box.Messages() {
		if m.To == address(7) {
			o.Error("one who had voted was reminded")
		}
	}

	o.stop()
	o.must(o.Outbox.Remind(o.id, time.UnixMilli(status.ClosesMs-1)))
	observer := observing.New(o.config.Client).NewObserver()
	defer observer.Close()
	_, err := observer.Await(o.Context(), status.Number)
	o.must(err)
	o.restart()
	o.await(func(s Status) bool { return s.Archive.Path != "" && s.Reminders[1].Missed })
	result, err := o.Result(o.id, "txt")
	if string(result) != "[0 1]" || len(box.Messages()) != 1+29 {
		o.Errorf("the result is %s, %v, after %d messages", result, err, len(box.Messages()))
	}

	archive := o.await(func(s Status) bool { return s.Archive.Audit == audit.OK }).Archive
	dropBallots(o, archive.Path)
	auditArchive(o.Context(), o.config.Client.Genesis(), nil, &archive)
	if archive.Audit != audit.Faulty || !strings.Contains(archive.Finding, "dropped") {
		o.Errorf("an archive without its ballot gets %+v", archive)
	}
}

// dropBallots rewrites an archive with only the proof of each batch or bundle.
func dropBallots(o *office, path string) {
	whole, err := zip.OpenReader(path)
	o.must(err)
	defer whole.Close()
	var rest bytes.Buffer
	kept := zip.NewWriter(&rest)
	for _, file := range whole.File {
		if top, _, _ := strings.Cut(file.Name, "/"); (top != "batches" && top != "bundles") || strings.HasSuffix(file.Name, ".json") {
			o.must(kept.Copy(file))
		}
	}
	o.must(kept.Close())
	o.must(os.WriteFile(path, rest.Bytes(), 0o600))
}

func keptAway(o *office) {
	o.restart()
	_, err := Open(o.config)
	o.refused(err, "is in use")
	var backup bytes.Buffer
	o.must(o.Backup(&backup, passphrase))
	for _, bad := range []string{"", "email\nann@example.org\n", backup.String()[:backup.Len()/2]} {
		_, err := o.Restore(strings.NewReader(bad), typing(passphrase))
		o.refused(err, "not a backup")
	}
	o.await(func(s Status) bool { return s.Reading.File == "list.txt" })
}

func editedAfterARestore(o *office) {
	restore := o.backUp()
	o.open()
	if notice := o.poll().Notice; notice != "" {
		o.Errorf("a plain launch says %q", notice)
	}
	restore()
	o.must(o.SaveDraft(o.id, draft("2h")))
	o.must(o.Launch(o.Context(), o.id, funds))
	if notice := o.await(isOpen).Notice; !strings.Contains(notice, "launched already") {
		o.Errorf("it took the earlier poll, and says %q", notice)
	}
}

func invitedAfterARestore(o *office) {
	o.open()
	o.mailbox(func(mailbox.Message) error { return nil })
	o.must(o.Outbox.Invite(o.id))
	o.must(o.Outbox.Pause(o.id, true))
	restore := o.backUp()
	o.must(o.AddVoter(o.Context(), o.id, roll.Voter{Email: "late@example.org", Weight: 1}))
	o.must(o.Replace(o.Context(), o.id, 5, address(5)))
	restore()
	var waiting int
	o.must(o.db.TestingOnlyDB().QueryRow("SELECT count(*) FROM messages WHERE state = 'waiting' AND serial >= 30").Scan(&waiting))
	if waiting != 2 {
		o.Errorf("%d of the two new links have an invitation waiting", waiting)
	}
}
