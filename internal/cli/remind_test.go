package cli

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
)

func TestACommandSendsOnlyItsOwnMail(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.write("club.csv", "email\nann@example.org\nbob@example.org\ncy@example.org\n")
	s.run("roll create club.csv")
	s.run(createMotion)
	s.refused(exitError, "The sender must be", "roll invite 1 --sender nobody")
	s.refused(exitError, "The sender must be", "poll remind 2 --sender nobody")
	s.run("poll remind 2")
	for _, m := range s.box.Messages() {
		if !strings.HasPrefix(m.Subject, "Reminder") || len(s.box.Messages()) != 3 {
			t.Errorf("%s got %q", m.To, m.Subject)
		}
	}
}

func TestAReminderEndsWhenTheNetworkGoes(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll)
	cut := sync.OnceFunc(s.network.Stop)
	box, err := mailbox.Start(func(mailbox.Message) error {
		cut()
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	defer box.Close()
	s.refused(exitUnavailable, goesOn, fmt.Sprint("poll remind 1 --timeout 10s --per-minute 1 --smtp-port ", box.Port))
}

func TestABodyIsSentAsItWasWrittenOrNotAtAll(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll)
	const invite = "poll invite 1 --body body.txt --test me@example.org"
	for _, garbled := range []string{"\xe9 {link}", "\ufeff\xe9 {link}"} {
		s.write("body.txt", garbled)
		if output, err := s.try(invite); err == nil || !strings.Contains(output, "UTF-8") {
			t.Errorf("%q: %s", garbled, output)
		}
	}
	for i, saved := range []string{"é {link}", "\ufeffé {link}\r\n", "\xff\xfe\xe9\x00 \x00{\x00l\x00i\x00n\x00k\x00}\x00"} {
		s.write("body.txt", saved)
		s.run(invite)
		if body := s.box.Messages()[i].Body; !strings.HasPrefix(body, "é http") {
			t.Errorf("%q was sent as %q", saved, body)
		}
	}
}
