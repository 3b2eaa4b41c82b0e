package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// openWeighted makes a poll in which the last five members weigh 100, and the others 1.
func (c *club) openWeighted() (poll uint64, list []client.Voter) {
	list = append(make([]client.Voter, members-5), slices.Repeat([]client.Voter{{Weight: 100}}, 5)...)
	motion := client.Poll{Questions: []client.Question{{Text: "Sell", Kind: client.Motion}}, Voters: list, Closes: time.Now().Add(time.Hour), Committee: 3, VotesMayShow: true}
	return must(c.roll.Create(c.Context(), motion)), list
}

func TestNoLinkIsHeavierThanAnOpenPollWasToldOf(t *testing.T) {
	inClub(t, func(t *testing.T, c *club) {
		want := func(weight uint64, isGiven bool) {
			t.Helper()
			if _, _, err := c.roll.Link(0, client.Voter{Weight: weight}); (err == nil) != isGiven {
				t.Errorf("the weight %d gets the error %v", weight, err)
			}
		}
		poll, list := c.openWeighted()
		must(0, c.roll.Replace(c.Context(), 0))
		want(1, true)
		want(100, false)
		list[0].Weight = 100
		must(0, c.roll.Enlarge(c.Context(), client.Members{Voters: list, VotesMayShow: true}))
		want(100, true)
		want(900, false)

		sold := make([]client.Voter, members) // by those who may have voted
		sold[0].Weight = 900
		if err := c.roll.Enlarge(c.Context(), client.Members{Voters: sold, VotesMayShow: true}); client.Reason(err) != "InvalidJob" {
			t.Errorf("weight that may have voted is given out again: %v", err)
		}
		must(0, c.program.Cancel(c.Context(), c.Treasury, poll))
		must(0, c.roll.Replace(c.Context(), 0))
		want(900, true)
	})
}

func TestBugAProgramThatHasShownNoListGivesAHeavierLink(t *testing.T) {
	if bugtest.Open(t, `the poll has no room for this link and the others`) {
		return
	}
	inClub(t, func(t *testing.T, c *club) {
		c.openWeighted()
		restarted := must(client.Over(c.Client).StandingRoll(c.Context(), c.Treasury, 1))
		must(0, restarted.Replace(c.Context(), 0))
		if _, _, err := restarted.Link(0, client.Voter{Weight: 900}); err == nil {
			t.Error("the poll has no room for this link and the others")
		}
	})
}

func TestASecondPollFreesNoWeightThatMayHaveVotedInTheFirst(t *testing.T) {
	inClub(t, func(t *testing.T, c *club) {
		c.openWeighted()
		list := append(slices.Repeat([]client.Voter{{Weight: 150}}, 5), make([]client.Voter, members-5)...) // which by itself would fit
		must(c.roll.Create(c.Context(), client.Poll{Questions: []client.Question{{Text: "Buy", Kind: client.Motion}}, Voters: list, Closes: time.Now().Add(time.Hour), Committee: 3, VotesMayShow: true}))
		if err := c.roll.Enlarge(c.Context(), client.Members{Voters: list, VotesMayShow: true}); client.Reason(err) != "InvalidJob" {
			t.Errorf("the list gets %v", err)
		}
	})
}
