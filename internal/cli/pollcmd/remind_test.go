package pollcmd

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
)

func TestACommandSendsOnlyItsOwnMail(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Write("club.csv", "email\nann@example.org\nbob@example.org\ncy@example.org\n")
	s.Run("roll create club.csv")
	s.Run(createMotion)
	s.Refused(command.ExitError, "The sender must be", "roll invite 1 --sender nobody")
	s.Refused(command.ExitError, "The sender must be", "poll remind 2 --sender nobody")
	s.Run("poll remind 2")
	for _, m := range s.Box.Messages() {
		if !strings.HasPrefix(m.Subject, "Reminder") || len(s.Box.Messages()) != 3 {
			t.Errorf("%s got %q", m.To, m.Subject)
		}
	}
}

func TestAReminderEndsWhenTheNetworkGoes(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	cut := sync.OnceFunc(s.Network.Stop)
	box, err := mailbox.Start(func(mailbox.Message) error {
		cut()
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	defer box.Close()
	s.Refused(command.ExitUnavailable, goesOn, fmt.Sprint("poll remind 1 --timeout 10s --per-minute 1 --smtp-port ", box.Port))
}

func TestABodyIsSentAsItWasWrittenOrNotAtAll(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	const invite = "poll invite 1 --body body.txt --test me@example.org"
	for _, garbled := range []string{"\xe9 {link}", "\ufeff\xe9 {link}"} {
		s.Write("body.txt", garbled)
		if output, err := s.Try(invite); err == nil || !strings.Contains(output, "UTF-8") {
			t.Errorf("%q: %s", garbled, output)
		}
	}
	for i, saved := range []string{"é {link}", "\ufeffé {link}\r\n", "\xff\xfe\xe9\x00 \x00{\x00l\x00i\x00n\x00k\x00}\x00"} {
		s.Write("body.txt", saved)
		s.Run(invite)
		if body := s.Box.Messages()[i].Body; !strings.HasPrefix(body, "é http") {
			t.Errorf("%q was sent as %q", saved, body)
		}
	}
}
