package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestAPanelIsKeptAndItsPollsAreSteered(t *testing.T) {
	t.Parallel()
	want := func(reason string, err error) {
		t.Helper()
		if client.Reason(err) != reason || (reason == "" && err != nil) {
			t.Fatalf("want the reason %q, and got %v", reason, err)
		}
	}
	running := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)})
	ctx, key := t.Context(), running.Treasury
	network, err := client.Connect(running.GenesisPath, running.GatewayURLs()...)
	want("", err)
	list := []client.Voter{{Group: "North"}, {Group: "South"}, {Group: "North"}, {Group: "South"}}
	id, err := network.CreateRoll(ctx, key, client.Members{Voters: list})
	want("", err)
	roll, err := network.StandingRoll(ctx, key, id)
	want("", err)
	rival, err := network.StandingRoll(ctx, key, id)
	want("", err)
	link := func(place uint32) string {
		link, _, err := roll.Link(place, list[place])
		want("", err)
		return link
	}
	lost, left := link(0), link(3)
	want("InvalidJob", roll.Enlarge(ctx, client.Members{Voters: append(list, client.Voter{Weight: 7, Group: "South"})}))
	list = append(list, client.Voter{Group: "South"})
	want("", roll.Enlarge(ctx, client.Members{Voters: list}))
	want("", roll.Replace(ctx, 0))
	want("", rival.Revoke(ctx, 3))

	poll := client.Poll{
		Questions: []client.Question{{Options: []string{"a", "b", "c"}, Details: []client.Detail{{Description: "The first"}}}}, Voters: list, Committee: 3, GroupMinimum: 2,
		EarliestClose: time.Now().Add(5 * time.Second), Closes: time.Now().Add(time.Hour), Changes: 2,
	}
	_, err = roll.Price(ctx, poll)
	want("", err)
	number, err := roll.Create(ctx, poll)
	want("", err)
	for _, dead := range []string{lost, left} {
		_, err = network.Vote(ctx, dead, []int{0})
		want("Revoked", err)
	}
	for _, place := range []uint32{0, 1, 2} {
		_, err = network.Vote(ctx, link(place), []int{0})
		want("", err)
	}
	other, err := roll.Create(ctx, poll)
	want("", err)
	ballot := client.Ballot{Link: link(4), Poll: number, Answers: [][]int{{1}}, Code: client.NewChangeCode()}
	first, err := network.Cast(ctx, ballot)
	want("", err)
	_, err = network.Change(ctx, client.Ballot{Link: link(4), Poll: number, Answers: [][]int{{0}}, Code: client.NewChangeCode()}, first)
	want("NotAllowed", err)

	// Each call is given up a little later than the last, and so at another step. Together they must use one turn.
	ballot.Answers = [][]int{{2}}
	var second []byte
	for patience := time.Millisecond; second == nil; patience += patience / 3 {
		hurried, cancel := context.WithTimeout(ctx, patience)
		if second, err = network.Change(hurried, ballot, first); err != nil {
			want("Unavailable", err)
		}
		cancel()
	}

	// A program that restarts, and repeats a change of its own, must not undo that one.
	restarted, err := client.Connect(running.GenesisPath, running.GatewayURLs()...)
	want("", err)
	defer restarted.Close()
	ballot.Answers = [][]int{{0}}
	_, err = restarted.Change(ctx, ballot, first)
	want("AlreadyVoted", err)
	second, err = restarted.LastReceipt(ctx, number, ballot.Link)
	want("", err)

	want("", network.Cancel(ctx, key, other))
	for range 2 {
		want("", network.Extend(ctx, key, number, poll.Closes.Add(time.Minute)))
	}
	want("", network.CloseEarly(ctx, key, number))
	var last client.Status
	for last, err = range network.Watch(ctx, number) {
		want("", err)
	}
	result, err := network.Result(ctx, number)
	if want("", err); !last.Ended || last.Voted != 4 || !slices.Equal(result.Questions[0].Totals, []int64{3, 0, 1}) || len(result.Groups) != 2 || len(result.Moves) != 2 {
		t.Errorf("got %+v, and %+v", last, result)
	}
	for turn, receipt := range [][]byte{first, second} {
		replaced, err := network.Replaced(ctx, receipt)
		want("", err)
		mine := new(api.Receipt)
		want("", api.FromJSON(receipt, mine))
		report, err := audit.Live(ctx, network, number, audit.Options{Receipt: mine})
		if want("", err); replaced != (turn == 0) || int(mine.Row.Row.Turn) != turn || !report.Established {
			t.Errorf("ballot %d has turn %d; replaced: %t; %+v", turn, mine.Row.Row.Turn, replaced, report)
		}
	}
	var listed []uint64
	for status, err := range network.Polls(ctx, key) {
		want("", err)
		listed = append(listed, status.Number)
	}
	if !slices.Equal(listed, []uint64{other, number}) {
		t.Errorf("the list is %v", listed)
	}
}
