package client_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestAnElectionOfSeveralContests(t *testing.T) {
	t.Parallel()
	want := func(reason string, err error) {
		t.Helper()
		if client.Reason(err) != reason || (reason == "" && err != nil) {
			t.Fatalf("want the reason %q, and got %v", reason, err)
		}
	}
	running := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)})
	ctx, key := t.Context(), running.Treasury
	want("", running.AwaitEdition(ctx, genesis.FifthEdition))
	network, err := client.Connect(running.GenesisPath, running.GatewayURLs()...)
	want("", err)
	list := slices.Repeat([]client.Voter{{Group: "North"}, {Group: "South"}}, 4)
	id, err := network.CreateRoll(ctx, key, client.Members{Voters: list, Breakdowns: []string{"region"}})
	want("", err)
	roll, err := network.StandingRoll(ctx, key, id)
	want("", err)
	contest := func(title string, kind client.Kind, regions ...string) client.Contest {
		c := client.Contest{Poll: client.Poll{
			Title: title, Questions: []client.Question{{Kind: kind, Options: []string{"a", "b"}, Seats: 1}}, Committee: 3, Locked: true, EarliestClose: time.Now().Add(-time.Minute),
		}}
		if regions != nil {
			c.For = map[string][]string{"region": regions}
		}
		return c
	}
	e := client.Election{Title: "Elections", Voters: list, Closes: time.Now().Add(time.Hour), Contests: []client.Contest{
		contest("President", client.Pick), contest("North", client.STV, "North"), contest("South", client.STV, "South"),
	}}
	_, err = roll.PriceElection(ctx, e)
	want("", err)

	// Each call is given up a little later than the last, and so at another step.
	file := filepath.Join(t.TempDir(), "launch")
	var polls []uint64
	err = errors.ErrUnsupported
	for patience := time.Millisecond; err != nil; patience += patience / 4 {
		hurried, cancel := context.WithTimeout(ctx, patience)
		if polls, err = roll.CreateElection(hurried, e, file); err != nil && hurried.Err() == nil && client.Reason(err) != "Unavailable" {
			t.Fatal(err)
		}
		cancel()
	}
	if !slices.Equal(polls, []uint64{id + 1, id + 2, id + 3}) {
		t.Fatalf("after roll %d, the polls are %v", id, polls)
	}
	other := e
	other.Title = "Another"
	if _, err := roll.CreateElection(ctx, other, file); err == nil {
		t.Fatal("one file served two elections")
	}

	link := func(place uint32) string {
		link, _, err := roll.Link(place, list[place])
		want("", err)
		return link
	}
	vote := func(place uint32, answers ...[]int) ([][]byte, error) {
		sheet, err := network.Sheet(ctx, link(place), 0)
		want("", err)
		if len(sheet.Contests) != 2 || sheet.Contests[1].Title != list[place].Group {
			t.Fatalf("member %d has the contests %v", place, sheet.Contests)
		}
		sheet.Cast(ctx, answers...) // a repeat must say the same
		return sheet.Cast(ctx, answers...)
	}
	if _, err := network.Vote(ctx, link(0), []int{0}); !strings.Contains(fmt.Sprint(err), "3 open polls") {
		t.Errorf("a vote that names no contest gets %v", err)
	}
	_, err = network.Cast(ctx, client.Ballot{Link: link(1), Poll: polls[1], Answers: [][]int{{1, 2}}})
	want("Ineligible", err)
	if _, err := vote(0, []int{1}, []int{1, 1}); err == nil {
		t.Error("a tie was taken for a ranking")
	}
	_, err = network.Cast(ctx, client.Ballot{Link: link(0), Poll: polls[1], Answers: [][]int{{2, 1}}})
	want("", err)
	receipts, err := vote(0, []int{0}, []int{1, 2})
	if partial, ok := errors.AsType[*client.PartialError](err); !ok || receipts[0] == nil || receipts[1] != nil || partial.Errors[0] != nil || client.Reason(partial.Errors[1]) != "AlreadyVoted" {
		t.Fatalf("one who has voted in the North is told %v", err)
	}

	want("AlreadyVoted", roll.Move(ctx, 0, "South", client.Members{Voters: list}))
	if _, _, err := roll.Link(0, client.Voter{Group: "South"}); err == nil {
		t.Error("one who has voted got a link in another constituency")
	}
	want("", roll.Move(ctx, 2, "South", client.Members{Voters: list}))
	list = append(list, client.Voter{Group: "South"})
	list[2].Group = "South"
	want("", roll.Enlarge(ctx, client.Members{Voters: list}))
	want("", roll.Replace(ctx, 1))
	for place := range uint32(8) {
		_, err = vote(place+1, []int{1}, []int{1, 2})
		want("", err)
	}

	want("", network.ExtendElection(ctx, key, polls[2], time.Now().Add(90*time.Minute)))
	want("", network.CloseElection(ctx, key, polls[1]))
	_, err = network.ElectionResults(ctx, nil, polls[0])
	want("Locked", err)
	want("", network.ReleaseElection(ctx, key, polls[0]))
	results, err := network.ElectionResults(ctx, nil, polls[0])
	want("", err)
	contests, err := network.Contests(ctx, polls[0])
	want("", err)
	var got string
	for i, result := range results {
		got += fmt.Sprint(contests[i].Voted, "/", contests[i].Voters, result.Questions[0].Totals, result.Decisions[0].Winners, len(result.Moves), " ")
	}
	if got != "9/9 [1 8] [b] 2 3/3 [2 1] [a] 2 6/6 [6 0] [a] 2 " {
		t.Errorf("the turnouts, totals, winners and moves are %s", got)
	}
}
