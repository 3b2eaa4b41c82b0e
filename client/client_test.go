package client_test

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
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
	var receipt []byte
	for i, link := range links {
		receipt, err = network.Vote(t.Context(), link, []int{i % 2}, []int{i, 4}, []int{2, 1})
		must(err)
	}
	roll, err := network.Roll(t.Context(), running.Treasury, number)
	must(err)
	spare, second, err := roll.Link(3, client.Voter{Group: "South"})
	if err != nil || second == "" || second == spare {
		t.Fatalf("the spare's links are %q and %q: %v", spare, second, err)
	}
	must(roll.Enlarge(t.Context(), 4))
	must(roll.Revoke(t.Context(), 3))
	if _, err := network.Vote(t.Context(), spare, []int{1}, []int{0, 0}, []int{1, 2}); client.Reason(err) != "Revoked" {
		t.Errorf("a revoked link gets %v", err)
	}
	if _, err := network.Vote(t.Context(), links[0], []int{1}, []int{0, 0}, []int{1, 2}); client.Reason(err) != "AlreadyVoted" {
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
	status, err := network.Status(t.Context(), number)
	if err != nil || !status.Ended || status.Voted != 3 || status.Voters != 4 {
		t.Errorf("the status is %+v, %v", status, err)
	}

	mine := new(api.Receipt)
	must(api.FromJSON(receipt, mine))
	report, err := audit.Live(t.Context(), network, number, audit.Options{Receipt: mine})
	if err != nil || !report.Established || report.Revoked != 1 {
		t.Errorf("the audit gives %+v, %v", report, err)
	}

	lunch := client.Poll{Questions: []client.Question{{Options: options}}, Voters: make([]client.Voter, 3), Closes: time.Now().Add(time.Hour), Committee: 3}
	_, err = network.Price(t.Context(), running.Treasury, lunch)
	must(err)
	number, _, err = network.Create(t.Context(), running.Treasury, lunch)
	must(err)
	must(network.Cancel(t.Context(), running.Treasury, number))
	if _, err := network.Result(t.Context(), number); err == nil {
		t.Error("a cancelled poll has a result")
	}
}
