package client_test

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestFromRequestToResult(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	running := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4)})
	network, err := client.Connect(running.GenesisPath, running.GatewayURLs()...)
	must(err)
	options := []string{"a", "b"}
	number, links, err := network.Create(t.Context(), running.Treasury, client.Poll{
		Questions: []client.Question{{Options: options}, {Kind: client.Scale, Options: options, Max: 4}, {Kind: client.Ranking, Options: options}},
		Voters:    []client.Voter{{Group: "North"}, {Group: "North"}, {Weight: 2, Group: "South"}},
		Closes:    time.Now().Add(20 * time.Second), Committee: 3,
	})
	must(err)
	for i, link := range links {
		must(network.Vote(t.Context(), link, []int{i % 2}, []int{i, 4}, []int{2, 1}))
	}
	if err := network.Vote(t.Context(), links[0], []int{1}, []int{0, 0}, []int{1, 2}); client.Reason(err) != "AlreadyVoted" {
		t.Errorf("a second vote gets %v", err)
	}
	result, err := network.Result(t.Context(), number)
	must(err)
	want := client.Tally{Ballots: 3, Questions: []client.Outcome{
		{Totals: []int64{3, 1}},
		{Totals: []int64{5, 16}, Means: []float64{1.25, 4}},
		{Totals: []int64{0, 4}, Places: []int{2, 1}},
	}}
	if diff := cmp.Diff(want, result.Tally); diff != "" || len(result.Groups) > 0 || len(result.Trusted) == 0 {
		t.Errorf("%s, with %v", diff, result)
	}
}
