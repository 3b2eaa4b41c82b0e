//go:build unix

package pollcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
)

// waitingReminder starts "poll remind --at", and returns once it waits.
func waitingReminder(s *clitest.Shell, at string) *exec.Cmd {
	remind := s.Command(s.Context(), "poll remind 1 --at "+at)
	notes, _ := remind.StderrPipe()
	if err := remind.Start(); err != nil {
		s.Fatal(err)
	}
	said := make([]byte, len("Waiting until"))
	if io.ReadFull(notes, said); string(said) != "Waiting until" {
		s.Fatalf("it says %q", said)
	}
	return remind
}

// The terminal of a waiting reminder is closed. A kill or a power cut does the same.
func TestOrganiserInviteHangsAfterAKilledReminder(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	remind := waitingReminder(s, "2h")
	remind.Process.Kill() // as a closed terminal does, but this cannot be ignored
	remind.Wait()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if output, err := s.Command(ctx, "poll invite 1").CombinedOutput(); err != nil {
		t.Errorf("\"poll invite\" had not ended after two minutes (%v), and had printed %q. Its work was done: %s", err, output, s.Run("poll voters 1"))
	}
}

// A voter is added, and votes, while "poll remind --at" or a long "poll invite" is running.
func TestOrganiserVoteOfAnAddedVoterIsNeverMarked(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	remind := waitingReminder(s, "2h")
	s.Write("late.csv", "name,email,group\nDee,dee@example.org,South\n")
	s.Run("poll issue 1 --roll late.csv --credentials dee.csv")
	s.Run("vote " + s.Pass("dee.csv") + " For")
	time.Sleep(6 * time.Second) // the running command looks at the poll every two
	remind.Process.Signal(os.Interrupt)
	remind.Wait()
	if listed := s.Run("poll voters 1 --only not-voted"); strings.Contains(listed, "Dee") {
		t.Errorf("Dee has a receipt, and is listed as not having voted:\n%s", listed)
	}
}

func TestAWaitingReminderSendsTheRevokedLinkToTheWrongAddress(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	s.Run("poll invite 1")
	reminder := waitingReminder(s, "10s")
	reminder.Process.Signal(syscall.SIGSTOP) // so that it is still waiting, however slow the machine
	s.Run("poll issue 1 --replace ann@example.org --address right@example.org")
	invited, _ := s.Try("poll invite 1")
	reminder.Process.Signal(syscall.SIGCONT)
	if err := reminder.Wait(); err != nil {
		t.Error(err)
	}
	var to []string
	for _, m := range s.Box.Messages()[3:] {
		to = append(to, m.To)
	}
	if sent := strings.Join(to, " "); strings.Contains(sent, "ann@") || !strings.Contains(sent, "right@") {
		t.Errorf("after Ann's address was corrected, mail went to: %s. \"poll invite\" said: %s", sent, invited)
	}
}

// The vote is in a batch that the desk has read before it has the voter.
func TestAVoterWhoIsAdoptedLateIsMarked(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	before := s.BackUpRegister()
	s.Write("late.csv", "name,email,group\nDee,dee@example.org,South\n")
	s.Run("poll issue 1 --roll late.csv --credentials dee.csv")
	s.Run("vote " + s.Pass("dee.csv") + " For")
	after := s.BackUpRegister()
	before()
	s.Run("poll voters 1")
	after()
	if listed := s.Run("poll voters 1 --only voted"); !strings.Contains(listed, "Dee") {
		t.Errorf("Dee has a receipt, and is not listed as having voted:\n%s", listed)
	}
}

func TestInviteFailsIfAMessageIsNotSent(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	start := func(admit func(mailbox.Message) error) string {
		box, err := mailbox.Start(admit)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { box.Close() })
		return fmt.Sprint("poll invite 1 --smtp-port ", box.Port)
	}
	s.Refused(command.ExitError, "refused 3 messages", start(func(mailbox.Message) error { return errors.New("relaying denied") }))

	var once sync.Once
	s.Refused(command.ExitRefused, "closed before", start(func(mailbox.Message) error {
		once.Do(func() { s.Try("poll cancel 1") })
		return nil
	})+" --per-minute 1")

	s.Refused(command.ExitRefused, "TooLate", "poll invite 1")
	s.Refused(command.ExitRefused, "TooLate", "poll remind 1")
}

func TestAReminderThatWasCutShortIsFinishedAndNotRepeated(t *testing.T) {
	t.Parallel()
	for _, remind := range []string{"poll remind 1", "poll remind 1 --at 1s"} {
		t.Run(remind, func(t *testing.T) { testAReminderThatIsCutShort(t, remind) })
	}
}

func testAReminderThatIsCutShort(t *testing.T, remind string) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	box, err := mailbox.Start(func(m mailbox.Message) error {
		if m.To == "ann@example.org" {
			return nil
		}
		return &smtp.SMTPError{Code: 421, Message: "going down"}
	})
	if err != nil {
		t.Fatal(err)
	}
	defer box.Close()
	killAt(s, fmt.Sprint(remind, " --smtp-port ", box.Port), "going down")
	for _, want := range []int{2, 5} { // the third run is a new reminder
		output := s.Run(remind)
		if first, later := len(box.Messages()), len(s.Box.Messages()); first != 1 || later != want {
			t.Fatalf("%d messages went at first, and %d since, not 1 and %d:\n%s", first, later, want, output)
		}
	}
}

func TestAReminderThatEndsInRefusalsIsFinishedByTheNextRun(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	var room atomic.Int32
	box, err := mailbox.Start(func(mailbox.Message) error {
		if room.Add(-1) < 0 {
			return &smtp.SMTPError{Code: 550, Message: "daily limit"}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	defer box.Close()
	s.Run(clitest.CreatePoll)
	for day, test := range []struct {
		flags       string
		room, total int
		fails       bool
	}{
		{"", 1, 1, true},
		{"", 1, 2, true},
		{"", 9, 3, false},
		{"", 2, 5, true},
		{"", 0, 5, true},  // the last address may be dead,
		{"", 9, 7, false}, // so it holds up no more reminders
		{"", 1, 8, true},
		{"--anew", 9, 10, false},
	} {
		room.Store(int32(test.room))
		said, err := s.Try(fmt.Sprintf("poll remind 1 --smtp-port %d %s", box.Port, test.flags))
		if total := len(box.Messages()); total != test.total || (err != nil) != test.fails {
			t.Fatalf("day %d: %d messages have gone, and not %d: %v, %s", day, total, test.total, err, said)
		}
	}
}

func TestTheInvitationOfAReplacedPassSaysThatItIsNew(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 2")
	s.Write("dee.csv", "email,group\ndee@example.org,South\n")
	s.Run("poll issue 1 --roll dee.csv")
	s.Run("poll issue 1 --replace ann@example.org --address right@example.org")
	s.Run("poll invite 1")
	sent := s.Box.Messages()
	if len(sent) != 4 {
		t.Errorf("%d of 4 were invited", len(sent))
	}
	for _, m := range sent {
		if strings.Contains(m.Body, "has a new link") != (m.To == "right@example.org") {
			t.Errorf("%s was sent:\n%s", m.To, m.Body)
		}
	}
}
