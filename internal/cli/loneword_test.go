package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestOneGatewayOfTwoIsMarkedAndIssuesNothing(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	both := " --gateway " + strings.Join(s.Network.GatewayURLs(), ",")
	if output := s.Run("balance --json" + both); strings.Contains(output, "lone_word") {
		t.Errorf("with two gateways: %s", output)
	}
	s.Run("roll create members.csv")
	s.Network.Gateways[1].Kill()
	s.Refused(command.ExitUnavailable, "no pass was issued", "roll replace 2 ann@example.org"+both)
	s.Says("balance --json"+both, `{"lone_word":true,"`)
	s.Refused(command.ExitUnavailable, "no pass was issued", "poll issue 1 --replace ann@example.org"+both)
	s.Run("poll issue 1 --replace ann@example.org --gateway " + s.Network.GatewayURLs()[0])
}

func TestAnUpdateThatOnlyRemovesNeedsNoSecondGateway(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Write("three.csv", "email\nann@example.org\nbo@example.org\ncy@example.org\n")
	s.Write("two.csv", "email\nann@example.org\nbo@example.org\n")
	s.Run("roll create three.csv")
	s.Network.Gateways[1].Kill()
	s.Says("roll update 1 two.csv --many --gateway "+strings.Join(s.Network.GatewayURLs(), ","), "0 joined, 1 left")
}

func TestAFirstGatewayThatHangsDoesNotHoldUpTheGenesis(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	hung := httptest.NewUnstartedServer(http.NotFoundHandler())
	defer hung.Close()
	s.Run("genesis fetch --timeout 1h --genesis fetched.json --gateway http://" + hung.Listener.Addr().String() + "," + s.Network.GatewayURLs()[0])
}
