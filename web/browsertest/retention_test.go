package browsertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

func TestTheExplorerSaysWhenTheProofsHaveOutlivedTheRetention(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in a browser")
	}
	t.Parallel()
	browser := startBrowser(t)
	n := &network{Network: devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(5), Retention: 5 * time.Second})}
	var err error
	n.client, err = client.New(client.Config{Genesis: n.Genesis, Gateways: n.GatewayURLs()})
	must(t, err)
	defer n.client.Close()
	poll := n.open(t, townMeeting(briefly))
	n.voteInTownMeeting(t, poll)
	for giveUp := time.Now().Add(briefly + 5*time.Minute); ; time.Sleep(time.Second) {
		result, err := n.client.Result(t.Context(), poll.Job.Id)
		if err == nil && result.Unproved {
			break
		}
		if time.Now().After(giveUp) {
			t.Fatalf("the proofs have not gone: %v", err)
		}
	}
	page := browser.open(t, desktop, fmt.Sprintf("%s/polls/%d", n.GatewayURLs()[0], poll.Job.Id))
	page.click("#verify")
	page.await("#verdict", "no longer keeps")
}
