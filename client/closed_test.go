package client_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
)

// To a computer whose clock is fast, this is how a poll looks that is still open.
func TestNoWeightIsGivenOutUntilAPollThatSeemsClosedIsSealed(t *testing.T) {
	inUnion(t, []uint64{60, 10, 10, 10}, func(t *testing.T, u *union) {
		poll := seat("Merger").Poll
		poll.Voters, poll.Closes, poll.EarliestClose = u.members.Voters, time.Now().Add(time.Minute), time.Time{}
		u.north = must(u.roll.Create(u.Context(), poll))
		u.vote(u.north, 0)
		u.want("", u.roll.Revoke(u.Context(), 0))
		time.Sleep(time.Until(poll.Closes) - 5*time.Second)
		link, _, err := u.roll.Link(1, u.members.Voters[1])
		u.losesBallots.Store(true) // its stub holds the seal
		go u.program.Vote(t.Context(), must(link, err), []int{0})
		time.Sleep(6 * time.Second)
		time.AfterFunc(3*time.Second, func() { u.losesBallots.Store(false) })
		u.want("", u.join("North", 60))
		if job := must(u.Client.Job(u.Context(), u.north)); job.Sealed == nil {
			t.Error("the buyer was admitted before the seal")
		}
	})
}

func TestAChangeIsPlannedAgainIfAPollIsExtendedAtItsClose(t *testing.T) {
	inUnion(t, []uint64{60, 10, 10, 10}, func(_ *testing.T, u *union) {
		poll := seat("Merger").Poll
		poll.Voters, poll.Closes = u.members.Voters, time.Now().Add(15*time.Second)
		poll.LatestClose = poll.Closes.Add(time.Minute)
		u.north = must(u.roll.Create(u.Context(), poll))
		u.want("", u.reweigh(60, 70))
		u.vote(u.north, 0)
		time.Sleep(time.Until(poll.Closes) - 2*time.Second)
		u.afterList.Store(new(func() {
			u.want("", client.Over(u.Client).Extend(u.Context(), u.Treasury, u.north, poll.Closes.Add(30*time.Second)))
			time.Sleep(time.Until(poll.Closes))
		}))
		u.want("AlreadyVoted", u.roll.Revoke(u.Context(), 0))
	})
}
