package client_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
)

func TestALeaversPaperCountsOnlyWhereTheyWereAMemberAtTheClose(t *testing.T) {
	ctx, want := t.Context(), wanting(t)
	network, key, roll, list := twoRegions(t)
	var contests []client.Contest
	for _, region := range []string{"North", "South"} {
		poll := client.Poll{Title: region, Questions: []client.Question{{Options: []string{"a", "b"}, Seats: 1}}, Committee: 3, MinBallots: 1, EarliestClose: time.Now().Add(-time.Minute)}
		contests = append(contests, client.Contest{Poll: poll, For: map[string][]string{"region": {region}}})
	}
	polls, err := roll.CreateElection(ctx, client.Election{Title: "Elections", Voters: list, Closes: time.Now().Add(time.Hour), Paper: true, Contests: contests}, filepath.Join(t.TempDir(), "launch"))
	want("", err)
	for place, poll := range polls {
		link, _, err := roll.Link(uint32(place), list[place])
		want("", err)
		_, err = network.Cast(ctx, client.Ballot{Link: link, Poll: poll, Answers: [][]int{{0}}})
		want("", err)
	}
	want("", network.CloseEarly(ctx, key, polls[0]))
	_, err = network.PrivateResult(ctx, nil, polls[0])
	want("", err)
	want("", roll.Revoke(ctx, 2))
	want("", roll.Revoke(ctx, 3))
	want("", network.CloseElection(ctx, key, polls[0]))
	_, err = network.ElectionResults(ctx, nil, polls[0])
	want("", err)

	_, _, err = roll.SortPaper(ctx, polls[0], []uint32{2, 3, 5})
	want("NotAllowed", err)
	countsIn, err := roll.SortPaperByContest(ctx, polls[0], []uint32{1, 2, 3, 5}, list, nil)
	if want("", err); fmt.Sprint(countsIn) != fmt.Sprintf("map[2:[%d] 5:[%d]]", polls[0], polls[1]) {
		t.Fatalf("the papers count in %v", countsIn)
	}
	one := client.PaperCount{Papers: 1, Questions: []client.PaperTotals{{Options: []uint64{0, 1}}}}
	counted := client.Paper{Voters: list, StruckOff: []uint32{2, 3, 5}, Counts: map[uint64]client.PaperCount{polls[0]: one, polls[1]: one}}
	_, err = roll.SignPaper(ctx, polls[0], counted)
	want("Ineligible", err)
	counted.StruckOff = []uint32{2, 5}
	file, err := roll.SignPaper(ctx, polls[0], counted)
	want("", err)
	results, err := network.ResultsWithPaper(ctx, nil, polls[0], file)
	if want("", err); results[0].Ballots != 2 || results[1].Ballots != 2 {
		t.Errorf("the results are %+v and %+v", results[0], results[1])
	}
}
