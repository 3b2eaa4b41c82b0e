package holds

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// failures are the ways in which the second gateway can lose its line, by how its hold then ends.
var failures = map[string]func(*trio){
	"lapsed": func(r *trio) { delete(r.hears, b) },
	"released": func(r *trio) {
		for _, l := range r.listeners {
			l.Released(r.job, b, &api.Release{ServingSinceMs: r.job.Spec().ClosesMs - 1})
		}
	},
}

// If they are still in line when time runs out, the rules seal the poll, and mark it as cut short.
func TestBallotsWithTicketsAreWaitedForUntilTimeRunsOut(t *testing.T) {
	const sealsBy = closes + 30*time.Second
	for ending, fail := range failures {
		for served, want := range map[time.Duration]string{sealsBy - 3*TickEvery: "39.9s 1 [held " + ending + "]", sealsBy: "nothing"} {
			r := newTrio()
			r.record()
			r.ticketed = []uint64{r.job.Id}
			fail(r)
			expect(t, r.run(served), "nothing")
			r.ticketed = nil
			expect(t, r.run(sealsBy), want)
		}
	}
}

// With nobody known to be in line, the seal comes in time to say who has failed.
func TestAGatewayThatFailsAtTheLastMomentIsNamed(t *testing.T) {
	r := newTrio()
	r.record()
	r.run(37 * time.Second)
	delete(r.hears, b)
	expect(t, r.run(time.Minute), "38.5s 1 [held lapsed]")
}

// The leader is paused from the close. When it wakes, it reads its peers' word before the surviving gateway's.
func TestAReplicaThatHasJustWokenDoesNotSealOverTickets(t *testing.T) {
	for ending, fail := range failures {
		for _, ticksFirst := range []bool{false, true} {
			r := newTrio()
			r.record()
			r.run(closes)
			fail(r)
			r.now = r.now.Add(4 * time.Second)
			leader := r.listeners[0]
			if ticksFirst {
				leader.Tick(r.now, r.views[0])
			}
			for i, peer := range r.listeners[1:] {
				leader.Told(r.now, uint32(i+2), Lapses{b: peer.config.Lapse(b[:], epoch.Add(closes), r.now)})
			}
			if command := leader.Seal(r.now, true); command != nil {
				t.Errorf("%s: it cannot know of tickets yet, and proposes %v", ending, describe(command))
			}
		}
	}
}

// Its peers do hear the surviving gateway, so it is for them to say when that has no more ballots with tickets.
func TestAReplicaThatCannotHearTheSurvivingGatewayLeavesTheSealToOthers(t *testing.T) {
	for ending, fail := range failures {
		for sealed, hearing := range map[string][]int{"20.2s 1": {0, 1}, "20.2s 2": {1, 2}} {
			r := newTrio()
			r.record()
			r.hears[a] = hearing
			r.run(closes - time.Second)
			r.ticketed = []uint64{r.job.Id}
			fail(r)
			expect(t, r.run(20*time.Second), "nothing")
			r.ticketed = nil
			expect(t, r.run(time.Minute), sealed+" [held "+ending+"]")
		}
	}
}

// A seal is due 4 s after the close if a gateway has failed.
func TestALeaderThatCannotHearTheSurvivingGatewayDoesNotDelayTheSeal(t *testing.T) {
	r := newTrio()
	r.record()
	r.hears = map[Key][]int{a: {1, 2}}
	r.run(closes + 3*time.Second)
	expect(t, r.run(time.Minute), "13.4s 2 [held lapsed]")
}

// The names are in no log, and the gateway that gave them is dead.
func TestBugAReplicaThatRestartsForgetsWhoIsMissing(t *testing.T) {
	for ending, fail := range failures {
		for _, restarts := range [][]int{{0}, {2}, {0, 1}} {
			r := withAVoterMissing()
			r.hears[b] = []int{0, 1, 2}
			for _, i := range restarts {
				r.listeners[i] = New(r.listeners[i].config)
			}
			fail(r)
			if sealed := r.run(closes + 8*time.Second); sealed != "nothing" {
				t.Fatalf("a slow voter with a ticket is on the way, %v have restarted, and the seal came at %s", restarts, sealed)
			}
			r.counted = []byte{0, 2}
			expect(t, r.run(time.Minute), "18.1s 1 [held "+ending+"]")
		}
	}
}

// The third replica is behind, and does not learn that the voter was counted.
func TestAPeerThatMissesAVoterHoldsOnlyReplicasThatWereAwayAndNotForLong(t *testing.T) {
	for away, want := range map[bool]string{false: "43.4s", true: "55s"} {
		r := newTrio()
		r.job.Spec().ClosesMs, r.job.Spec().DecryptWindowMs = epoch.Add(40*time.Second).UnixMilli(), (10 * time.Minute).Milliseconds()
		r.record()
		r.run(30 * time.Second)
		r.views[0].InTouch, r.views[1].InTouch = !away, !away
		r.run(31 * time.Second)
		r.views[0].InTouch, r.views[1].InTouch = true, true
		r.listeners[2].Named(b, []*api.KeepHoldsRequest_Line{{Job: r.job.Id, Joined: []uint32{9}}})
		delete(r.hears, b)
		expect(t, r.run(time.Minute), want+" 1 [held lapsed]")
	}
}

// Nobody is left who knows. To wait all the same would make the seal 11 s overdue after every outage of all nodes.
func TestBugReplicasThatAllRestartForgetWhoIsMissing(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	r := withAVoterMissing()
	for i, l := range r.listeners {
		r.listeners[i] = New(l.config)
	}
	if sealed := r.run(closes + 8*time.Second); sealed != "nothing" {
		t.Errorf("a slow voter with a ticket is on the way, and the seal came at %s", sealed)
	}
}

// The first gateway lists tickets until time runs out. The second has restarted, and released the poll at once.
func TestBugTheLogLacksTheReleaseOfAGatewayThatHeldNothing(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	r := newTrio()
	r.record()
	r.ticketed = []uint64{r.job.Id}
	failures["released"](r)
	if r.run(closes+30*time.Second) == "nothing" {
		t.Error("the seal will lack the second gateway's release, and have that of the first")
	}
}
