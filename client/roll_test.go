package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

func TestAPollHasItsOwnRegistrarAndShuffledNumbers(t *testing.T) {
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
		Questions: []client.Question{{Options: []string{"a", "b"}}}, Voters: make([]client.Voter, 20), Closes: time.Now().Add(time.Hour), Committee: 3,
	})
	must(err)
	roll, err := network.Roll(t.Context(), running.Treasury, number)
	must(err)
	var serials []uint32
	var moved uint32
	for place := range uint32(len(links)) {
		_, text, _ := strings.Cut(links[place], "#")
		pass, err := ballot.ParsePass(text)
		must(err)
		if again, _, _ := roll.Link(place, client.Voter{}); again != links[place] || roll.PublicNumber(place) != pass.Serial {
			t.Errorf("voter %d has another link or number the second time", place)
		}
		if text == ballot.DerivePass(running.Treasury, running.Genesis.ID(), ballot.Terms{Job: number, Serial: pass.Serial, Weight: 1}).Text() {
			t.Error("the paying key has signed a pass")
		}
		if serials = append(serials, pass.Serial); pass.Serial != place {
			moved = place
		}
	}
	if slices.IsSorted(serials) {
		t.Errorf("the log would show who has voted: the numbers are %v", serials)
	}
	must(roll.Revoke(t.Context(), moved))
	if _, err := network.Vote(t.Context(), links[moved], []int{0}); client.Reason(err) != "Revoked" {
		t.Errorf("the link that was to be revoked gets %v", err)
	}
}

func TestUnequalWeightsTakeConsentAtTheLaunchAndLater(t *testing.T) {
	t.Parallel()
	running := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	network, err := client.Connect(running.GenesisPath, running.GatewayURLs()...)
	if err != nil {
		t.Fatal(err)
	}
	common, rare, heavy := client.Voter{Weight: 5}, client.Voter{Weight: 2}, client.Voter{Weight: 10}
	poll := client.Poll{
		Questions: []client.Question{{Options: []string{"a", "b"}}}, Voters: slices.Repeat([]client.Voter{common, heavy}, 5), Closes: time.Now().Add(time.Hour), Committee: 3,
	}
	_, _, ofPoll := network.Create(t.Context(), running.Treasury, poll)
	_, ofRoll := network.CreateRoll(t.Context(), running.Treasury, client.Members{Voters: poll.Voters})
	if client.Reason(ofPoll) != "InvalidJob" || client.Reason(ofRoll) != "InvalidJob" {
		t.Errorf("five holders of each weight give %v for a poll, and %v for a roll", ofPoll, ofRoll)
	}
	first := slices.Repeat([]client.Voter{common}, 10)
	for _, mayShow := range []bool{false, true} {
		poll.Voters, poll.VotesMayShow = first, mayShow
		number, _, err := network.Create(t.Context(), running.Treasury, poll)
		if err != nil {
			t.Fatal(err)
		}
		roll, err := network.Roll(t.Context(), running.Treasury, number)
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := roll.WithVoters(append(slices.Clip(first), heavy)).Link(10, heavy); err == nil {
			t.Errorf("a voter for whom there is no room gets a link, where votes may show is %v", mayShow)
		}
		for name, test := range map[string]struct {
			roll  *client.Roll
			voter client.Voter
			safe  bool
		}{
			"with no list":    {roll, common, false},
			"off the list":    {roll.WithVoters(first), rare, false},
			"a rare weight":   {roll.WithVoters(append(slices.Clip(first), rare)), rare, false},
			"with consent":    {roll.WithVoters(append(slices.Clip(first), rare)).WithVotesMayShow(), rare, true},
			"a common weight": {roll.WithVoters(append(slices.Clip(first), common)), common, true},
		} {
			if _, _, err := test.roll.Link(10, test.voter); (err == nil) != (test.safe || mayShow) {
				t.Errorf("%s, where votes may show is %v: %v", name, mayShow, err)
			}
		}
	}
}
