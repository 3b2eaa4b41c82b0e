package pollcmd

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestProxiesKeepTheirEndAndNoCloseIsPutOffBeyondIt(t *testing.T) {
	s := clitest.New(t)
	s.Write("units.csv", "name\nAnn\nBo\nCy\nDi\n")
	s.Run("roll create units.csv --title Owners")
	s.KilledOnceSent("roll proxy 1 Ann Bo --until 7d")
	s.Run("roll proxy 1 Cy Di")
	var held proxiesView
	if err := json.Unmarshal([]byte(s.Run("roll proxy 1 --json")), &held); err != nil || len(held.Proxies) != 2 || time.Until(held.Until) < 6*24*time.Hour {
		t.Errorf("the proxies are %+v: %v", held, err)
	}
	s.Run("poll create --roll-id 1 --kind motion --title Sell --closes 6d --min-ballots 1")
	s.Refused(command.ExitRefused, "roll proxy 1 --until", "poll extend 2 --closes 8d")
	s.Run("roll proxy 1 --until 9d")
	s.Run("poll extend 2 --closes 8d")
	s.Refused(command.ExitUsage, "before poll 2 closes", "roll proxy 1 --until 7d")
}
