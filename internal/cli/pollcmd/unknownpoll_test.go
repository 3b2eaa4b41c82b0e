package pollcmd

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestACopyThatMissedAPollDoubtsItsLeavers(t *testing.T) {
	s := clitest.New(t)
	s.Write("club.csv", "name,email\nAnn,ann@example.org\nBo,bo@example.org\nCy,cy@example.org\n")
	s.Run("roll create club.csv")
	s.Write("old.sqlite", s.Read(rollsRegister(s)))
	s.Run(createMotion + "--spare 1")
	s.Run("vote --poll 2 " + passesByName(s, "roll-1-credentials.csv")["Ann"] + " For")
	s.Run("roll remove 1 ann@example.org --register old.sqlite")
	s.Write("one.csv", "name,email\nDi,di@example.org\n")
	s.Refused(command.ExitUsage, "may have voted in poll 2", "roll add 1 one.csv --register old.sqlite")
	s.Write("two.csv", "name,email\nDi,di@example.org\nEd,ed@example.org\n")
	s.Refused(command.ExitUsage, "has no room", "roll add 1 two.csv --different-people --register old.sqlite")
	s.Run("roll add 1 one.csv --different-people --register old.sqlite")
}
