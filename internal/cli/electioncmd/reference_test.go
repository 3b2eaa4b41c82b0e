package electioncmd_test

import (
	"fmt"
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

func TestAReferencePaysOnceFromARestoredFolder(t *testing.T) {
	u := newUnion(t, 6, "North", "South")
	u.Write("election.yaml", twoSeats)
	payee := strings.TrimSpace(u.Run("key new payee.key"))
	u.Run("roll create members.csv --credentials first.csv")
	u.Run("poll create --title First --option a --option b --voters 6 --closes 1h --latest-close 9h")
	for i, c := range []struct{ line, other string }{
		{"transfer " + payee + " 50", "transfer " + payee + " 60"},
		{"poll create --title Lunch --option a --option b --voters 6 --closes 1h --credentials FILE", "poll create --title Dinner --option a --option b --voters 6"},
		{"poll create --title Motion --kind motion --roll-id 1 --closes 1h", ""},
		{"poll extend 2 --closes 2h", "poll extend 2 --closes 3h"},
		{"election create election.yaml --credentials FILE", ""},
		{"roll create members.csv --credentials FILE", "roll create members.csv --group-column Region"},
	} {
		in := func(folder, line string) string {
			return fmt.Sprintf("%s --reference r%d --payments %s", strings.Replace(line, "FILE", fmt.Sprint(folder, i, ".csv"), 1), i, folder)
		}
		first := u.ask("%s", in("lost", c.line))
		balance := u.ask("balance").Balance
		if c.other != "" {
			u.Refused(2, "ask for something else", in("edited", c.other))
		}
		if again := u.ask("%s", in("restored", c.line)); again.Roll != first.Roll || !slices.Equal(again.Polls, first.Polls) {
			t.Errorf("%s gave %+v, and then %+v", c.line, first, again)
		}
		if now := u.ask("balance").Balance; now != balance {
			t.Errorf("%s paid %d more", c.line, balance-now)
		}
		if strings.Contains(c.line, "FILE") && !slices.Equal(u.passes(fmt.Sprint("lost", i, ".csv")), u.passes(fmt.Sprint("restored", i, ".csv"))) {
			t.Errorf("%s wrote other passes", c.line)
		}
	}
}
