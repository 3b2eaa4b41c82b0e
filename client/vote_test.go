package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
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

func TestARepeatedChangeUndoesNoneThatWasMadeSinceItsFirstTry(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		home, away := client.Over(n.NewClient()), client.Over(n.NewClient())
		want := func(reason string) func([]byte, error) {
			return func(_ []byte, err error) {
				t.Helper()
				if client.Reason(err) != reason || (err == nil) != (reason == "") {
					t.Fatalf("got %v, want %q", err, reason)
				}
				time.Sleep(time.Second)
			}
		}
		number, links, err := home.Create(n.Context(), n.Treasury, client.Poll{
			Questions: []client.Question{{Options: []string{"a", "b", "c"}}}, Voters: make([]client.Voter, 3), Closes: time.Now().Add(time.Hour), Committee: 3, Changes: 3,
		})
		want("")(nil, err)
		code := client.NewChangeCode()
		choice := func(option int) client.Ballot {
			return client.Ballot{Link: links[0], Poll: number, Answers: [][]int{{option}}, Code: code}
		}
		want("")(home.Cast(n.Context(), choice(0)))
		givenUp, cancel := context.WithCancel(n.Context())
		cancel()
		want("Unavailable")(home.ChangeLast(givenUp, choice(1)))
		want("")(away.ChangeLast(n.Context(), choice(2)))
		want("AlreadyVoted")(home.ChangeLast(n.Context(), choice(1)))
		want("")(home.ChangeLast(n.Context(), choice(1)))
	})
}
