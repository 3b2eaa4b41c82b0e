package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
)

// A union is a club whose roll has the first half of its list in the North, and the rest in the South.
type union struct {
	*club
	t       *testing.T
	id      uint64
	members client.Members
	// north and south are the polls of its election.
	north, south uint64
}

func inUnion(t *testing.T, weights []uint64, test func(*testing.T, *union)) {
	inClub(t, func(t *testing.T, c *club) {
		u := &union{club: c, t: t, members: client.Members{VotesMayShow: true}}
		for i, weight := range weights {
			u.members.Voters = append(u.members.Voters, client.Voter{Weight: weight, Group: []string{"North", "South"}[2*i/len(weights)]})
		}
		u.id = must(c.program.CreateRoll(c.Context(), c.Treasury, u.members))
		c.roll = must(c.program.StandingRoll(c.Context(), c.Treasury, u.id))
		test(t, u)
	})
}

func seat(group string) client.Contest {
	poll := client.Poll{Title: group, Questions: []client.Question{{Options: []string{"Ada", "Bram"}}}, Committee: 3, MinBallots: 1, VotesMayShow: true, EarliestClose: time.Now()}
	return client.Contest{Poll: poll, For: map[string][]string{"Group": {group}}}
}

func (u *union) elect(north, south client.Contest) {
	e := client.Election{Title: "Board", Voters: u.members.Voters, Closes: time.Now().Add(time.Hour), Contests: []client.Contest{north, south}}
	polls := must(u.roll.CreateElection(u.Context(), e, filepath.Join(u.t.TempDir(), "launch")))
	u.north, u.south = polls[0], polls[1]
}

func (u *union) join(group string, weight uint64) error {
	list := u.members
	list.Voters = append(list.Voters[:len(list.Voters):len(list.Voters)], client.Voter{Group: group, Weight: weight})
	err := u.roll.Enlarge(u.Context(), list)
	if err == nil {
		u.members = list
	}
	return err
}

func (u *union) vote(poll uint64, place uint32) {
	link, _, err := u.roll.Link(place, u.members.Voters[place])
	must(u.program.Cast(u.Context(), client.Ballot{Link: must(link, err), Poll: poll, Answers: [][]int{{0}}}))
}

// weightCast closes a poll.
func (u *union) weightCast(poll uint64) int64 {
	must(0, u.program.CloseEarly(u.Context(), u.Treasury, poll))
	return must(u.program.Result(u.Context(), poll)).Questions[0].Totals[0]
}

func TestAContestCountsWeightsUnlessItIsToldNotTo(t *testing.T) {
	inUnion(t, []uint64{1, 1, 2, 3}, func(t *testing.T, u *union) {
		byHeads := seat("South")
		byHeads.Unweighted = true
		u.elect(seat("North"), byHeads)
		must(0, u.join("North", 5))
		u.vote(u.north, 0)
		u.vote(u.north, 4)
		u.vote(u.south, 2)
		u.vote(u.south, 3)
		if north, south := u.weightCast(u.north), u.weightCast(u.south); north != 6 || south != 2 {
			t.Errorf("the North counts %d, and the South %d", north, south)
		}
	})
}

func TestNobodyGetsAWeightThatAnOpenContestWouldDrop(t *testing.T) {
	inUnion(t, []uint64{1, 1, 1, 1}, func(t *testing.T, u *union) {
		byHeads := seat("South")
		byHeads.Unweighted = true
		u.elect(seat("North"), byHeads)
		u.members.Voters[0].Weight = 5 // before their link is replaced
		if err := u.roll.Enlarge(u.Context(), u.members); client.Reason(err) != "InvalidJob" {
			t.Errorf("a heavier member of the North gets %v", err)
		}
		u.members.Voters[0].Weight = 1
		if err := u.join("South", 5); err != nil {
			t.Errorf("a heavy member of the South gets %v", err)
		}
	})
}
