package pollcmd

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestLinksLeadWhereTheOrganiserSays(t *testing.T) {
	t.Parallel()
	const site = "https://vote.example.org/ballots"
	s := clitest.New(t)
	s.Refused(command.ExitUsage, "want a URL", clitest.CreatePoll+"--link-to vote.example.org")
	s.Run(clitest.CreatePoll + "--credentials links.csv --link-to " + site + "/")
	if links := s.Read("links.csv"); strings.Count(links, site+"/vote#") != 3 || strings.Count(links, "/vote#") != 3 {
		t.Errorf("the file has:\n%s", links)
	}

	for _, unsound := range []string{"vote.example.org", "https://", site + "?from=mail", site + "#", site + ",ftp://example.org"} {
		s.Refused(command.ExitUsage, "want a URL", "poll invite 1 --link-to "+unsound)
	}
	s.Run("poll invite 1 --link-to " + site)
	s.Run("poll remind 1 --link-to " + site)
	messages := s.Box.Messages()
	if len(messages) != 6 {
		t.Errorf("%d messages came", len(messages))
	}
	for _, m := range messages {
		if text := m.Body + m.HTML; m.Link() == "" || strings.Count(text, site+"/vote#") != strings.Count(text, "/vote#") {
			t.Errorf("%q has:\n%s", m.Subject, text)
		}
	}
}
