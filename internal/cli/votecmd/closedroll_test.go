package votecmd

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestARerunWritesNoLinksOfARollThatAResetClosed(t *testing.T) {
	t.Parallel()
	binary := devnettest.Binary(t)
	s := clitest.On(t, binary, devnettest.Start(t, devnet.Config{Binary: binary, Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(4)}))
	s.Write("election.yaml", "title: Elections\nroll: members.csv\ncontests: [{title: President, options: [Ada, Bram]}]\n")
	lines := []string{"election create election.yaml --reference board --credentials board.csv", "roll create members.csv --reference club --credentials club.csv"}
	for _, line := range lines {
		s.Run(line)
	}
	losing(s, func() { s.Run("roll remove 1 ann@example.org") })
	for _, line := range lines {
		s.Refused(command.ExitRefused, "closed when the ledger was reset", line)
	}
	s.Run("roll create members.csv --reference again --credentials again.csv")
}
