package organiser

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

var regions = []string{"North", "South", "West"}

func seat(groups ...string) plan.Entry {
	title := "Seat for " + strings.Join(groups, " and ")
	return plan.Entry{Poll: plan.Poll{Title: title, Questions: []plan.Question{{Options: plan.Options("a", "b")}}}, For: map[string]plan.Names{"region": groups}}
}

// twoRegions has no contest for the West.
func twoRegions() plan.Poll {
	written := draft("1h")
	written.Title, written.Questions, written.EarliestClose = "Elections", nil, "0s"
	written.Contests = []plan.Entry{seat("North", "South"), seat("North"), seat("South")}
	return written
}

// draftElection has nine members, whose regions go by turns.
func (o *office) draftElection() (front string) {
	var err error
	o.id, err = o.NewElection(twoRegions())
	o.must(err)
	status, err := o.Status(o.id)
	o.must(err)
	file := "email,region\n"
	for i := range 9 {
		file += address(i) + "," + regions[i%3] + "\n"
	}
	o.must(o.Import(status.Roll, "members.csv", []byte(file)))
	o.must(o.SetReading(status.Roll, Reading{File: "members.csv", Layout: roll.Layout{Header: true, Email: 1, Group: 2}}))
	return status.Roll
}

// wantPolls holds the election's contests against all that the account has paid for.
func (o *office) wantPolls(want int) (numbers []uint64) {
	o.Helper()
	c, key, err := o.account()
	o.must(err)
	var paid []uint64
	for job, err := range c.Jobs(o.Context(), &api.ListJobsRequest{Requester: keyfile.Public(key)}) {
		o.must(err)
		paid = append(paid, job.Id)
	}
	contests, err := o.Contests(o.id)
	o.must(err)
	for _, contest := range contests {
		numbers = append(numbers, contest.Number)
	}
	if slices.Sort(paid); len(paid) != want || !slices.Equal(paid, numbers) {
		o.Fatalf("the account has paid for %v, and the election has %v", paid, numbers)
	}
	return numbers
}

func TestAnElectionPaysOnceThoughKilledAtEveryWriteOrRestored(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.draftElection()
	o.must(o.Launch(o.Context(), o.id, funds))
	backups := make([]bytes.Buffer, 3)
	var firstSent sync.Map
	for i := range backups {
		o.must(o.Backup(&backups[i], passphrase))
		// The replies to writes that were made already are heard, and the next is lost.
		ctx, kill := context.WithCancel(o.Context())
		o.transport = wire(func(r *http.Request) (*http.Response, error) {
			if !strings.HasSuffix(r.URL.Path, "/Submit") {
				return http.DefaultTransport.RoundTrip(r)
			}
			write, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(write))
			first, _ := firstSent.LoadOrStore(string(write), i)
			response, err := http.DefaultTransport.RoundTrip(r)
			if err != nil || first != i {
				return response, err
			}
			response.Body.Close()
			kill()
			return nil, context.Canceled
		})
		if o.carryOnLaunch(ctx, o.id) == nil {
			t.Fatal("the launch went on without a reply")
		}
		kill()
		o.await(func(s Status) bool { return s.Stage == Launching })
		o.must(o.Close())
		var err error
		o.Desk, err = Open(o.config)
		o.must(err)
	}
	o.run()
	o.await(isOpen)
	first := o.wantPolls(3)
	for i := range backups {
		o.stop()
		_, err := o.Restore(&backups[i], typing(passphrase))
		o.must(err)
		o.run()
		o.await(isOpen)
		if again := o.wantPolls(3); !slices.Equal(again, first) {
			t.Fatalf("backup %d leads to the polls %v, and not %v", i, again, first)
		}
	}
}

func TestAnElectionIsMailedAndSteeredAsOne(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	front := o.draftElection()
	written := twoRegions()
	written.Contests[2].MinBallots = 4
	o.must(o.SaveDraft(o.id, written))
	review, err := o.Review(o.Context(), o.id)
	o.must(err)
	if all := strings.Join(review.Warnings, "\n"); !strings.Contains(all, `"Seat for South" is too small`) || !strings.Contains(all, `"West", which has 3 members`) {
		t.Errorf("it warns:\n%s", all)
	}
	o.refused(o.Launch(o.Context(), o.id, review.LeastPrice-1), "Nothing was paid")
	o.must(o.SaveDraft(o.id, twoRegions()))
	o.open()
	polls := o.wantPolls(3)

	box := o.mailbox(func(mailbox.Message) error { return nil })
	o.must(o.Outbox.Invite(o.id))
	o.await(func(s Status) bool { return s.Progress.Invited == 6 && s.Voters == 6 })
	o.must(o.voteIn(polls[0], o.link(0)))
	o.must(o.voteIn(polls[1], o.link(0)))
	o.await(hasVoted(1))
	move := func(member uint32) error {
		return o.AmendMember(o.Context(), o.id, member, &rollchange.Renewal{Group: "South"})
	}
	o.refused(move(0), "has voted")
	o.must(move(2)) // from the West, and so for the first time a voter
	o.await(func(s Status) bool { return s.Progress.Invited == 7 && s.Voters == 7 })
	o.must(o.Outbox.Remind(o.id, time.Now()))
	o.await(func(s Status) bool { return s.Reminders[0].Done && !s.HasMailToSend() })
	got := map[string]int{}
	for _, m := range box.Messages() {
		got[m.To]++
	}
	for member, want := range []int{1, 2, 2, 2, 2, 0, 2, 2, 0} {
		if got[address(member)] != want {
			t.Errorf("member %d got %d messages, and not %d", member, got[address(member)], want)
		}
	}

	o.refused(o.CloseNow(o.Context(), o.id), "“Seat for South”")
	o.refused(o.Cancel(o.Context(), o.id), "no contest was cancelled")
	later := time.Now().Add(90 * time.Minute).Truncate(time.Second)
	o.must(o.Extend(o.Context(), o.id, later))
	contests, err := o.Contests(o.id)
	o.must(err)
	var turnouts []string
	for _, contest := range contests {
		if turnouts = append(turnouts, fmt.Sprint(contest.Voted, "/", contest.Voters)); contest.ClosesMs != later.UnixMilli() {
			t.Errorf("%s closes at %v", contest.Title, time.UnixMilli(contest.ClosesMs))
		}
	}
	if got := fmt.Sprint(turnouts); got != "[1/7 1/3 0/4]" {
		t.Errorf("the turnouts are %s", got)
	}
	o.refused(o.Delete(contests[0].ID), "only with that")
	o.refused(o.Delete(front), "under way")
	o.must(o.voteIn(polls[2], o.link(2)))
	o.await(hasVoted(2))
	o.must(o.CloseNow(o.Context(), o.id))
	o.await(func(s Status) bool { return s.Stage == Complete })
	o.must(o.Delete(o.id))
	if left, err := o.PollsOn(front); err != nil || len(left) != 1 {
		t.Errorf("the roll is left with %d rows: %v", len(left), err)
	}
}

func TestAContestWithNoKeyIsLaunchedAgainAndOneThatFailsIsArchived(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	o.config.RenderElection = func(e *election.Election, _ []*observing.Result, failure error) (map[string][]byte, error) {
		return map[string][]byte{"txt": fmt.Append(nil, e.Polls(), failure)}, nil
	}
	o.draftElection()
	written := twoRegions()
	written.KeyWindow = 10 * time.Second
	o.must(o.SaveDraft(o.id, written))
	signal := func(signal syscall.Signal) {
		for _, operator := range network.Operators {
			operator.Signal(signal)
		}
	}
	o.must(o.Launch(o.Context(), o.id, funds))
	signal(syscall.SIGSTOP)
	o.run()
	o.await(func(s Status) bool { return s.Stage == Failed })
	signal(syscall.SIGCONT)
	var contests []ContestStatus
	isMissing := func(c ContestStatus) bool { return c.Missing }
	o.await(func(s Status) bool { // a try may fail too, while the operators are coming back
		var err error
		contests, err = o.Contests(o.id)
		if o.must(err); s.Stage != Launching && s.Stage != Opening && slices.ContainsFunc(contests, isMissing) {
			o.must(o.FinishLaunch(o.id))
		}
		return !slices.ContainsFunc(contests, func(c ContestStatus) bool { return c.Stage != Voting }) && s.Stage == Voting
	})

	o.must(o.voteIn(contests[0].Number, o.link(0)))
	o.must(o.voteIn(contests[1].Number, o.link(0)))
	o.must(o.Cancel(o.Context(), contests[2].ID))
	o.await(func(Status) bool { return o.CloseNow(o.Context(), o.id) == nil })
	o.await(func(s Status) bool { return s.HasResult && s.Archive.Audit == audit.OK })
	report, err := o.Result(o.id, "txt")
	o.must(err)
	of, err := o.Dossier(o.Context(), o.id)
	o.must(err)
	if !strings.Contains(string(report), `"Seat for South"`) || of.Seal.Members != 9 || of.Contests[2].Archive.Audit != audit.OK {
		t.Errorf("the report is %s, and the dossier %+v", report, of)
	}
}

func hasVoted(n int) func(Status) bool { return func(s Status) bool { return s.Voted == n } }
