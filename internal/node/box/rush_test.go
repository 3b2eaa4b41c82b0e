package box_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/box"
)

var onePlace = bubble.Config{Replicas: 3, Box: func(_ *bubble.Node, c *box.Config) {
	if c.Tunables == nil {
		c.Tunables = box.Defaults()
	}
	c.Tunables.Decrypting = 1
}}

// sealTwo has two polls close together, at boxes that have a place for one.
func sealTwo(t *testing.T, test func(t *testing.T, n *bubble.Network, first, second *bubble.Poll)) {
	bubble.Run(t, onePlace, func(t *testing.T, n *bubble.Network) {
		early, late := n.Spec(30*time.Second), n.Spec(30*time.Second)
		first, second := n.Request(early), n.Request(late)
		must(first.Vote(1, voting.Answer{0}))
		must(second.Vote(1, voting.Answer{0}))
		test(t, n, first, second)
	})
}

func TestATotalWaitsForAPlace(t *testing.T) {
	sealTwo(t, func(t *testing.T, _ *bubble.Network, first, second *bubble.Poll) {
		ended, totalled := first.Result().Job.Final.TimeMs, second.Result().Job.Closed.TimeMs
		if wait := totalled - ended; wait < 0 || wait > 2000 {
			t.Errorf("the second total came %d ms after the first poll's end", wait)
		}
	})
}

func TestAPollWithoutMembersKeepsNoOtherWaitingForLong(t *testing.T) {
	sealTwo(t, func(t *testing.T, n *bubble.Network, _, second *bubble.Poll) {
		for _, operator := range n.Operators {
			operator.Stop()
		}
		job := n.AwaitStage(second.ID, api.Stage_STAGE_DECRYPTING)
		if job.Closed == nil || job.Closed.TimeMs-job.Sealed.TimeMs > 8000 {
			t.Errorf("it was sealed at %d, and had its total at %d", job.Sealed.TimeMs, job.Closed.GetTimeMs())
		}
	})
}

func TestOnIdleMachinesAPollsTurnComesWithinItsMembersFiveSeconds(t *testing.T) {
	bubble.Run(t, onePlace, func(t *testing.T, n *bubble.Network) {
		needsAll, needsTwo := n.Spec(30*time.Second), n.Spec(30*time.Second)
		needsAll.Threshold = needsAll.Committee
		stuck, sound := n.Request(needsAll), n.Request(needsTwo)
		must(stuck.Vote(1, voting.Answer{0}))
		must(sound.Vote(1, voting.Answer{0}))
		n.Operators[0].Kill()
		sealed := time.UnixMilli(n.AwaitStage(stuck.ID, api.Stage_STAGE_DECRYPTING).Sealed.TimeMs)
		time.Sleep(time.Until(sealed.Add(5 * time.Second)))
		n.Operators[1].Kill()
		time.Sleep(time.Duration(needsTwo.DecryptWindowMs) * time.Millisecond)
		if job := must(n.Ledger.GetJob(n.Context(), &api.GetJobRequest{Id: sound.ID})).Job; job.Stage != api.Stage_STAGE_COMPLETE {
			t.Errorf("its members were live for 5 s from the seal, and it ended with %v", job.GetFinal().GetFailure())
		}
	})
}

// A box reads no record at its start, and must not take a deadline that it does not know for one that is near.
func TestBoxesThatRestartKeepTheirLine(t *testing.T) {
	const polls = 12
	config := onePlace
	config.Shards, config.RoundTrip = 1, 20*time.Millisecond
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		closes := time.Now().Add(time.Minute)
		var all []*bubble.Poll
		for i := range polls {
			all = append(all, n.Request(n.Spec(time.Until(closes))))
			must(all[i].Vote(1, voting.Answer{0}))
		}
		n.AwaitStage(all[0].ID, api.Stage_STAGE_DECRYPTING)
		for _, box := range n.Boxes {
			box.Kill()
		}
		n.Start()
		if ended, totalled := all[3].Result().Job.Final.TimeMs, all[polls-1].Result().Job.Closed.TimeMs; totalled < ended {
			t.Errorf("the last poll had its total %d ms before the fourth's end", ended-totalled)
		}
	})
}

// Totals and shares travel together, members are told in turn, and only a threshold of them can be reached.
func TestARushCallsTheSparesThatItNeeds(t *testing.T) {
	const polls = 70
	config := bubble.Config{Replicas: 3, Operators: 7, RoundTrip: 2 * time.Millisecond, Box: func(_ *bubble.Node, c *box.Config) {
		c.Tunables = box.Defaults()
		c.Tunables.Decrypting = 16
	}}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		closes := time.Now().Add(2 * time.Minute)
		var all []*bubble.Poll
		for i := range polls {
			spec := n.Spec(time.Until(closes))
			all = append(all, n.Request(spec))
			must(all[i].Vote(1, voting.Answer{i % 3}))
		}
		time.Sleep(time.Until(closes) - time.Second)
		for _, operator := range n.Operators[:3] {
			operator.Cut()
		}
		for i, poll := range all {
			job := poll.Result().Job
			if took := job.Final.TimeMs - job.Closed.TimeMs; job.Final.Counts[i%3] != 1 || took > 3500 {
				t.Errorf("poll %d has the counts %v, %d ms after its total", poll.ID, job.Final.Counts, took)
			}
		}
	})
}

// The box inside the leader was to bring the bytes of a third of the totals, and the leader had some of the others'.
func TestALineOutlivesItsLeaderAndOneBox(t *testing.T) {
	const polls = 12
	config := onePlace
	config.RoundTrip = 20 * time.Millisecond
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		closes := time.Now().Add(time.Minute)
		var all []*bubble.Poll
		for i := range polls {
			all = append(all, n.Request(n.Spec(time.Until(closes))))
			must(all[i].Vote(1, voting.Answer{i % 3}))
		}
		n.AwaitStage(all[1].ID, api.Stage_STAGE_DECRYPTING)
		n.Replicas[must(n.Ledger.GetStatus(n.Context(), new(api.GetStatusRequest))).Leader-1].Kill()
		for i, poll := range all {
			if counts := poll.Result().Job.Final.Counts; len(counts) == 0 || counts[i%3] != 1 {
				t.Errorf("poll %d has the counts %v", poll.ID, counts)
			}
		}
	})
}
