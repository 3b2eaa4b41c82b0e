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
	t.Parallel()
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
	hopeless := client.Poll{
		Questions: []client.Question{{Options: options}}, Voters: make([]client.Voter, 3), MinBallots: 5, Closes: time.Now().Add(time.Hour), Committee: 3,
	}
	if _, _, err := network.Create(t.Context(), running.Treasury, hopeless); client.Reason(err) != "InvalidJob" {
		t.Errorf("a poll that needs more ballots than it can have gets %v", err)
	}
	revealing := hopeless
	revealing.Voters = append(make([]client.Voter, 5), client.Voter{Weight: 2})
	if _, _, err := network.Create(t.Context(), running.Treasury, revealing); client.Reason(err) != "InvalidJob" {
		t.Errorf("a poll whose weights give a vote away gets %v", err)
	}
	number, links, err := network.Create(t.Context(), running.Treasury, client.Poll{
		Questions: []client.Question{
			{Options: options},
			{Kind: client.Scale, Options: options, Max: 4},
			{Kind: client.Ranking, Options: options},
			{Kind: client.Scale, Min: 1, Max: 2, Labels: []string{"bad", "good"}, Optional: true},
			{Kind: client.Number, Max: 10, Variance: true},
			{Kind: client.Budget, Options: options, Max: 8},
			{Kind: client.Quadratic, Options: options, Max: 5},
			{Kind: client.Borda, Options: []string{"a", "b", "c"}, Ties: true},
		},
		Voters:        []client.Voter{{Group: "North"}, {Group: "North"}, {Weight: 2, Group: "South"}},
		EarliestClose: time.Now(), Closes: time.Now().Add(time.Hour), Committee: 3, VotesMayShow: true,
	})
	must(err)
	answers := func(i int) [][]int {
		return [][]int{{i % 2}, {i, 4}, {2, 1}, {[]int{client.NoAnswer, 2, 2}[i]}, {4 * i}, {i, 6}, {-i, 1}, {1, client.NoAnswer, 1}}
	}
	var receipt []byte
	for i, link := range links {
		receipt, err = network.Vote(t.Context(), link, answers(i)...)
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
	if _, err := network.Vote(t.Context(), spare, answers(1)...); client.Reason(err) != "Revoked" {
		t.Errorf("a revoked link gets %v", err)
	}
	if _, err := network.Vote(t.Context(), links[0], answers(1)...); client.Reason(err) != "AlreadyVoted" {
		t.Errorf("a second vote gets %v", err)
	}
	must(network.CloseEarly(t.Context(), running.Treasury, number))
	result, err := network.Result(t.Context(), number)
	must(err)
	want := client.Tally{Ballots: 3, Questions: []client.Outcome{
		{Totals: []int64{3, 1}},
		{Totals: []int64{5, 16}, Values: []client.Values{
			{Answered: 4, Mean: 1.25, Variance: 0.6875, Counts: []uint64{1, 1, 2, 0, 0}, Median: 1.5},
			{Answered: 4, Mean: 4, Counts: []uint64{0, 0, 0, 0, 4}, Median: 4},
		}},
		{Totals: []int64{0, 4}, Places: []int{2, 1}, Beats: [][]uint64{{0, 0}, {4, 0}}},
		{Totals: []int64{6}, Values: []client.Values{{Answered: 3, Mean: 2, Counts: []uint64{0, 3}, Median: 2}}},
		{Totals: []int64{20}, Values: []client.Values{{Answered: 4, Mean: 5, Variance: 11}}},
		{Totals: []int64{5, 24}, Values: []client.Values{{Answered: 4, Mean: 1.25}, {Answered: 4, Mean: 6}}},
		{Totals: []int64{-5, 4}},
		{Totals: []int64{4, 0, 4}, Places: []int{1, 3, 1}},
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
