package pollcmd

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
)

func TestIssuingKeepsApartTheGroupsThatThePollDoes(t *testing.T) {
	s := clitest.New(t)
	s.Write("roll.csv", "email,group\na@example.org,North.\nb@example.org,North\nc@example.org,North\n")
	s.Run("poll create --option For --option Against --roll roll.csv --groups-as-written --closes 3h") // as version 2 read it
	s.LoseRegister(1)
	s.Run("poll issue 1 --first 0 --roll roll.csv --credentials again.csv")
	if s.Read("again.csv") != s.Read("poll-1-credentials.csv") {
		t.Error("the passes that were made again are others")
	}
}
