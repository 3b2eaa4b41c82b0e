package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestKeepersNameThemselvesAndShortenTheWaitForTheAbsent(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	amend := func(file, flags string) string {
		s.Run("settings propose " + file + " " + flags)
		for i := range s.Network.Ledgers {
			s.Run(fmt.Sprintf("settings sign %s --key %s/replica-%d/keeper.key", file, s.Network.Dir, i+1))
		}
		return s.Run("settings submit " + file)
	}
	s.Refused(command.ExitUsage, "no replica 9", "settings propose bad.json --party 9=Nobody")
	s.Refused(command.ExitUsage, "printable", "settings propose bad.json --party 1=A\u202eB")
	s.Refused(command.ExitUsage, "name that keeper too", "settings propose bad.json --party-operator 1="+strings.Repeat("ab", 32))
	s.Refused(command.ExitUsage, "too few for a committee", "settings propose bad.json --party 1=Dairy --parties-only")
	s.Refused(command.ExitUsage, "no longer than a year", "settings propose bad.json --dormant-after 9000h")

	const name = `"Dairy,North=1"`
	if shown := amend("first.json", "--party 1=Dairy,North=1 --dormant-after 1m"); !strings.Contains(shown, name) || !strings.Contains(shown, "dormant-after") {
		t.Errorf("the settings are:\n%s", shown)
	}
	if shown := amend("second.json", "--dormant-after 0s"); !strings.Contains(shown, name) || strings.Contains(shown, "dormant-after") {
		t.Errorf("the settings are:\n%s", shown)
	}
	s.Run("audit log")
}
