package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestOneGatewayOfTwoIsMarkedAndIssuesNothing(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll)
	both := " --gateway " + strings.Join(s.network.GatewayURLs(), ",")
	if output := s.run("balance --json" + both); strings.Contains(output, "lone_word") {
		t.Errorf("with two gateways: %s", output)
	}
	s.run("roll create members.csv")
	s.network.Gateways[1].Kill()
	s.refused(exitUnavailable, "no pass was issued", "roll replace 2 ann@example.org"+both)
	s.says("balance --json"+both, `{"lone_word":true,"`)
	s.refused(exitUnavailable, "no pass was issued", "poll issue 1 --replace ann@example.org"+both)
	s.run("poll issue 1 --replace ann@example.org --gateway " + s.network.GatewayURLs()[0])
}

func TestAnUpdateThatOnlyRemovesNeedsNoSecondGateway(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.write("three.csv", "email\nann@example.org\nbo@example.org\ncy@example.org\n")
	s.write("two.csv", "email\nann@example.org\nbo@example.org\n")
	s.run("roll create three.csv")
	s.network.Gateways[1].Kill()
	s.says("roll update 1 two.csv --many --gateway "+strings.Join(s.network.GatewayURLs(), ","), "0 joined, 1 left")
}

func TestAFirstGatewayThatHangsDoesNotHoldUpTheGenesis(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	hung := httptest.NewUnstartedServer(http.NotFoundHandler())
	defer hung.Close()
	s.run("genesis fetch --timeout 1h --genesis fetched.json --gateway http://" + hung.Listener.Addr().String() + "," + s.network.GatewayURLs()[0])
}
