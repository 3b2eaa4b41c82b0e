package organiser

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// survives loses the reply to a call's write, and then restarts the desk, which must finish the work.
func (o *office) survives(call func(context.Context) error, isDone func(Status) bool) Status {
	o.Helper()
	o.stop()
	o.losingReply(call)
	o.restart()
	return o.await(isDone)
}

func (o *office) launching(ctx context.Context) error { return o.Launch(ctx, o.id, funds) }

// makeRoll makes a standing roll of the office's 30 voters.
func (o *office) makeRoll() string {
	o.draftRoll()
	o.survives(o.launching, isOpen)
	return o.id
}

// makeRollCalmly loses no reply.
func (o *office) makeRollCalmly() string {
	o.draftRoll()
	o.run()
	o.must(o.launching(o.Context()))
	o.await(isOpen)
	return o.id
}

func (o *office) draftRoll() {
	file, err := o.db.Files.Get(o.id, store.RollFile)
	o.must(err)
	o.id, err = o.NewRoll(plan.Poll{Title: "Club", Committee: 3})
	o.must(err)
	o.must(o.Import(o.id, "list.txt", file))
}

func (o *office) motion(front string) string {
	id, err := o.NewMotion(front, Motion{Text: "Adopt", MinBallots: 1})
	o.must(err)
	return id
}

func hasVoters(n int) func(Status) bool { return func(s Status) bool { return s.Voters == n } }

func TestAMeetingSurvivesALostReplyAtEachStep(t *testing.T) {
	o, _ := newLoneOffice(t)
	front := o.makeRoll()
	box := o.mailbox(func(mailbox.Message) error { return nil })
	o.must(o.Outbox.Invite(front))
	sent := func(n int) func(Status) bool {
		return func(s Status) bool { return len(box.Messages()) >= 1+n && !s.HasMailToSend() }
	}
	o.await(sent(30))
	lost := o.link(1)
	o.survives(func(ctx context.Context) error {
		return o.AddVoter(ctx, front, roll.Voter{Email: address(30), Weight: 1})
	}, sent(31))
	o.survives(func(ctx context.Context) error { return o.Replace(ctx, front, 1, "new@example.org") }, sent(32))
	o.survives(func(ctx context.Context) error { return o.AmendMember(ctx, front, 2, nil) }, hasVoters(30))
	renewed := box.Messages()[32].Link()

	o.id = o.motion(front)
	number := o.survives(o.launching, isOpen).Number
	if o.voteIn(number, lost) == nil {
		t.Error("a replaced link has voted")
	}
	o.must(o.voteIn(number, renewed))
	closes := time.UnixMilli(o.await(isOpen).ClosesMs)
	o.must(o.Outbox.Remind(o.id, closes.Add(-10*time.Minute)))
	extend := func(ctx context.Context) error { return o.Extend(ctx, o.id, closes.Add(10*time.Minute)) }
	o.survives(extend, func(s Status) bool { return s.Reminders[0].DueMs == closes.UnixMilli() })
	o.must(extend(t.Context()))
	o.refused(o.Delete(front), "under way")
	ended := o.survives(func(ctx context.Context) error { return o.CloseNow(ctx, o.id) }, func(s Status) bool { return s.HasResult })
	if len(ended.Moves) != 2 || ended.Number != 2 || ended.Voted != 1 || ended.Voters != 30 || len(box.Messages()) != 33 {
		t.Errorf("it ended as %+v, after %d messages", ended, len(box.Messages()))
	}
}

func TestARestoredRollMakesNoMotionTwiceAndIsRefusedIfStale(t *testing.T) {
	o, network := newLoneOffice(t)
	front := o.makeRoll()
	motion := o.motion(front)
	var backup bytes.Buffer
	o.must(o.Backup(&backup, passphrase))
	o.must(o.Launch(t.Context(), motion, funds))

	elsewhere := newOffice(t, network)
	restore := func(o *office) {
		_, err := o.Restore(bytes.NewReader(backup.Bytes()), typing(passphrase))
		o.must(err)
	}
	restore(elsewhere)
	elsewhere.must(elsewhere.Launch(t.Context(), motion, funds))
	if status, _ := elsewhere.Status(motion); status.Number != 2 || status.Notice != launchedBefore {
		t.Errorf("the restored motion is %+v", status)
	}

	o.must(o.AmendMember(t.Context(), front, 0, nil))
	o.must(o.AddVoter(t.Context(), front, roll.Voter{Email: address(30), Weight: 1}))
	o.must(o.CheckFit(o.motion(front)))
	elsewhere.refused(elsewhere.Launch(t.Context(), elsewhere.motion(front), funds), "changed from another copy")
	elsewhere.refused(elsewhere.AddVoter(t.Context(), front, roll.Voter{Email: address(30), Weight: 1}), "changed from another copy")
	elsewhere.refused(elsewhere.Replace(t.Context(), front, 0, address(0)), "changed from another copy")

	// A restore over the latest copy keeps what that knew.
	restore(o)
	o.id = o.motion(front)
	o.must(o.launching(t.Context()))
	o.await(hasVoters(30))
}

func TestAReminderKeepsItsDistanceFromTheClose(t *testing.T) {
	at := func(hour int) time.Time { return time.Unix(int64(hour)*3600, 0) }
	for _, c := range []struct{ due, to, want int }{{8, 14, 12}, {3, 14, 3}, {8, 9, 7}, {8, 6, 8}} {
		if got := store.FollowMoves(at(c.due), []organising.Move{{At: at(5), From: at(10), To: at(c.to)}}); !got.Equal(at(c.want)) {
			t.Errorf("%+v: got %v", c, got.Unix()/3600)
		}
	}
}

// A farLink takes a second to ask the time, and notes when that was first done.
type farLink struct{ askedMs atomic.Int64 }

func (l *farLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, "/GetStatus") {
		time.Sleep(time.Second)
		l.askedMs.CompareAndSwap(0, time.Now().UnixMilli())
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestAClosingAllowsForTheDistance(t *testing.T) {
	o, _ := newLoneOffice(t)
	front := o.makeRoll()
	link := o.link(1)
	o.id = o.motion(front)
	o.must(o.launching(t.Context()))
	number := o.await(isOpen).Number
	o.must(o.voteIn(number, link))
	near, key, err := o.account()
	o.must(err)
	wire := new(farLink)
	far, err := client.New(client.Config{Genesis: near.Genesis(), Gateways: o.poll().SiteURLs()[:1], HTTPClient: &http.Client{Transport: wire}})
	o.must(err)
	defer far.Close()
	o.await(func(s Status) bool { return s.Voted == 1 })
	job, err := organising.New(far).CloseNow(t.Context(), key, number)
	o.must(err)
	if notice := job.ClosesMs() - wire.askedMs.Load(); notice < 3800 {
		t.Errorf("the close is only %d ms after the time that was read", notice)
	}
}
