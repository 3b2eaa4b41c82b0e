package client_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestAnElectionAndASurvey(t *testing.T) {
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
	hold := func(poll client.Poll, ballots ...[][]int) uint64 {
		poll.EarliestClose, poll.Closes, poll.Committee = time.Now(), time.Now().Add(time.Hour), 3
		number, links, err := network.Create(t.Context(), running.Treasury, poll)
		must(err)
		for i, answers := range ballots {
			_, err := network.Vote(t.Context(), links[i], answers...)
			must(err)
		}
		must(network.CloseEarly(t.Context(), running.Treasury, number))
		return number
	}
	const none = client.NoAnswer
	abc := []string{"a", "b", "c"}
	meeting := client.Poll{Voters: make([]client.Voter, 3), Quorum: 3, Questions: []client.Question{
		{Kind: client.STV, Options: abc, Details: []client.Detail{{Link: "https://example.org/a"}}},
		{Kind: client.Motion, Majority: client.Majority{Numerator: 3, Denominator: 4}},
		{Options: abc, Costs: []uint64{5, 3, 1}, Max: 2, MaxCost: 6, Funds: 6},
	}}
	election := hold(meeting, [][]int{{2, 1, none}, {0}, {0, 2}}, [][]int{{none, 1, none}, {0}, {0}}, [][]int{{3, 2, 1}, {1}, {1}})
	old, young := client.Voter{Group: client.Cell("old", "Ayr"), Weight: 25}, client.Voter{Group: client.Cell("young", "Ayr")}
	survey := hold(client.Poll{
		Questions: []client.Question{{Options: abc}}, Voters: []client.Voter{old, old, young, young},
		Breakdowns: []string{"age", "town"}, WeightDecimals: 1, GroupMinimum: 2, VotesMayShow: true,
	}, [][]int{{0}}, [][]int{{0}}, [][]int{{1}}, [][]int{{2}})

	meeting.Voters[0].Weight, meeting.VotesMayShow, meeting.Closes, meeting.Committee = 2, true, time.Now().Add(time.Hour), 3
	if _, err := network.Price(t.Context(), running.Treasury, meeting); client.Reason(err) != "InvalidJob" {
		t.Errorf("a transferable vote with weights gets %v", err)
	}

	result, err := network.Result(t.Context(), election)
	must(err)
	want := []client.Decision{
		{Winners: []string{"b"}, Quota: "2", Stages: [][]string{{"0.00000", "2.00000", "1.00000"}}},
		{Carried: new(false)},
		{Winners: []string{"a", "c"}, Spent: 6},
	}
	report, err := audit.Live(t.Context(), network, election, audit.Options{})
	must(err)
	for i := range want {
		if diff := cmp.Diff(want[i], result.Decisions[i]) + cmp.Diff(want[i], report.Questions[i].Declaration); diff != "" {
			t.Error(diff)
		}
	}
	if !result.QuorumMet || len(result.Rankings) != 3 || !report.Established {
		t.Errorf("the result is %+v, and the audit's checks are %v", result, report.Checks)
	}
	var zipped bytes.Buffer
	_, err = audit.Export(t.Context(), network, election, &zipped, audit.Options{})
	must(err)
	archive, err := zip.NewReader(bytes.NewReader(zipped.Bytes()), int64(zipped.Len()))
	must(err)
	dir := t.TempDir()
	must(errors.Join(os.CopyFS(dir, archive), os.WriteFile(filepath.Join(dir, "details"), nil, 0o644)))
	if report, err = audit.Archive(t.Context(), running.Genesis, os.DirFS(dir), audit.Options{}); err != nil || len(report.Findings) != 1 {
		t.Errorf("an archive whose details are emptied gets %+v, %v", report, err)
	}

	result, err = network.Result(t.Context(), survey)
	must(err)
	if diff := cmp.Diff(map[string]map[string]client.Tally{"age": {
		"old":   {Ballots: 2, Questions: []client.Outcome{{Totals: []int64{50, 0, 0}}}},
		"young": {Ballots: 2, Questions: []client.Outcome{{Totals: []int64{0, 10, 10}}}},
	}}, result.Breakdowns); diff != "" {
		t.Error(diff)
	}
}
