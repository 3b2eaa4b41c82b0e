package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestAVoteThatIsGivenUpAndMadeAgainGetsItsReceipt(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	running := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	network, err := client.Connect(running.GenesisPath, running.GatewayURLs()...)
	must(err)
	number, links, err := network.Create(t.Context(), running.Treasury, client.Poll{
		Questions: []client.Question{{Options: []string{"a", "b"}}}, Voters: make([]client.Voter, 3), Closes: time.Now().Add(time.Hour), Committee: 3,
	})
	must(err)
	_, err = network.Vote(t.Context(), links[0], []int{0}) // by when the poll is open
	must(err)

	for _, node := range running.Ledgers {
		node.Kill()
	}
	hurried, cancel := context.WithTimeout(t.Context(), time.Second) // a gateway keeps a ballot through only 3 s of silence
	defer cancel()
	if _, err := network.Vote(hurried, links[1], []int{1}); client.Reason(err) != "Unavailable" {
		t.Fatalf("with nobody up to check it, got %v", err)
	}
	for _, node := range running.Ledgers {
		must(node.Start())
	}
	// On a slow machine the ballot may not have reached the line, and then the second call is the first that counts.
	for giveUp := time.Now().Add(20 * time.Second); time.Now().Before(giveUp); time.Sleep(100 * time.Millisecond) {
		if status, err := network.Status(t.Context(), number); err == nil && status.Voted == 2 {
			break
		}
	}
	_, err = network.Vote(t.Context(), links[1], []int{1})
	must(err)
	if _, err := network.Vote(t.Context(), links[1], []int{0}); client.Reason(err) != "AlreadyVoted" {
		t.Errorf("another answer gets %v", err)
	}
}
