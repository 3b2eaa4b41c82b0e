package electioncmd_test

import (
	"slices"
	"strings"
	"testing"
)

func TestAReferencePaysForOneElectionThoughItsRecordIsLost(t *testing.T) {
	u := newUnion(t, 6, "North", "South")
	u.Run("roll create members.csv --group-column Region")
	u.Write("election.yaml", strings.ReplaceAll(strings.Replace(twoSeats, "members.csv", "1", 1), "region:", "Region:"))
	first := u.ask("election create election.yaml --reference 2027 --payments lost").Polls
	if again := u.ask("election create election.yaml --reference 2027 --payments restored").Polls; len(first) != 3 || !slices.Equal(again, first) {
		t.Errorf("the polls were %v, and then %v", first, again)
	}
	if next := u.ask("election create election.yaml --reference 2028 --payments restored").Polls; next[0] <= first[2] {
		t.Errorf("another reference has the polls %v", next)
	}
}
