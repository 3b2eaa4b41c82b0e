package client_test

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// wanting returns a function that stops the test unless an error has a reason, which is empty for none.
func wanting(t *testing.T) func(reason string, err error) {
	return func(reason string, err error) {
		t.Helper()
		if client.Reason(err) != reason || (reason == "" && err != nil) {
			t.Fatalf("want the reason %q, and got %v", reason, err)
		}
	}
}

// twoRegions makes a roll of eight, who take the North and the South in turn.
func twoRegions(t *testing.T) (*client.Network, ed25519.PrivateKey, *client.StandingRoll, []client.Voter) {
	t.Parallel()
	want := wanting(t)
	running := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	ctx, key := t.Context(), running.Treasury
	want("", running.AwaitEdition(ctx, genesis.FifthEdition))
	network, err := client.Connect(running.GenesisPath, running.GatewayURLs()...)
	want("", err)
	list := slices.Repeat([]client.Voter{{Group: "North"}, {Group: "South"}}, 4)
	id, err := network.CreateRoll(ctx, key, client.Members{Voters: list, Breakdowns: []string{"region"}})
	want("", err)
	roll, err := network.StandingRoll(ctx, key, id)
	want("", err)
	return network, key, roll, list
}

func TestAnElectionWithPaper(t *testing.T) {
	ctx, want := t.Context(), wanting(t)
	network, key, roll, list := twoRegions(t)
	poll := client.Poll{Title: "President", Questions: []client.Question{{Options: []string{"a", "b"}, Seats: 1}}, Committee: 3, MinBallots: 1, Quorum: 3, EarliestClose: time.Now().Add(-time.Minute)}
	seat := client.Contest{Poll: poll, For: map[string][]string{"region": {"South"}}}
	seat.Title = "South"
	polls, err := roll.CreateElection(ctx, client.Election{Title: "Elections", Voters: list, Closes: time.Now().Add(time.Hour), Paper: true, Contests: []client.Contest{{Poll: poll}, seat}},
		filepath.Join(t.TempDir(), "launch"))
	want("", err)
	for place, poll := range polls { // so member 1 votes only for the seat
		link, _, err := roll.Link(uint32(place), list[place])
		want("", err)
		_, err = network.Cast(ctx, client.Ballot{Link: link, Poll: poll, Answers: [][]int{{0}}})
		want("", err)
	}
	want("", roll.Revoke(ctx, 7))
	_, _, err = roll.SortPaper(ctx, polls[0], nil)
	want("TooEarly", err)
	want("", network.CloseElection(ctx, key, polls[0]))
	online, err := network.ElectionResults(ctx, nil, polls[0])
	if want("", err); !online[0].OnlineOnly || online[0].Decisions[0].Winners != nil {
		t.Errorf("the online ballots give %+v", online[0])
	}
	want("", roll.Revoke(ctx, 2))

	struck, setAside, err := roll.SortPaper(ctx, polls[1], []uint32{1, 2, 3, 4, 7})
	if want("", err); fmt.Sprint(struck, setAside) != "[2 3 4] [1 7]" {
		t.Fatalf("%v are struck off, and %v set aside", struck, setAside)
	}
	count := func(papers uint32) client.PaperCount {
		return client.PaperCount{Papers: papers, Questions: []client.PaperTotals{{Options: []uint64{0, uint64(papers)}}}}
	}
	sign := func(struck []uint32, inSouth uint32) ([]byte, error) {
		return roll.SignPaper(ctx, polls[0], client.Paper{Voters: list, StruckOff: struck, Counts: map[uint64]client.PaperCount{polls[0]: count(2), polls[1]: count(inSouth)}})
	}
	_, err = sign([]uint32{1, 2, 3}, 1)
	want("AlreadyVoted", err)
	_, err = sign(struck, 2)
	want("InvalidJob", err)
	file, err := sign(struck, 1)
	want("", err)
	results, err := network.ResultsWithPaper(ctx, nil, polls[0], file)
	want("", err)
	var got string
	for _, r := range results {
		got += fmt.Sprint(r.Ballots, r.Online.Questions[0].Totals, r.Paper.Questions[0].Totals, r.Questions[0].Totals, r.QuorumMet, r.Decisions[0].Winners, "; ")
	}
	if got != "3 [1 0] [0 2] [1 2] true [b]; 2 [1 0] [0 1] [1 1] false []; " {
		t.Errorf("the results are %s", got)
	}
}
