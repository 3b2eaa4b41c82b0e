package casting_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestBugATicketThatAPauseHoldsBackComesAfterTheSeal(t *testing.T) {
	if bugtest.Open(t, `NotCounted: the ballot came in time.*want a receipt`) {
		return
	}
	voteThroughAPause(t, time.Minute)
}

func TestALongWindowWaitsForATicketThatAPauseHoldsBack(t *testing.T) {
	voteThroughAPause(t, 10*time.Minute)
}

// voteThroughAPause stops a gateway for 5 s, while the ticket of a voter who has no time for another is on its way.
func voteThroughAPause(t *testing.T, window time.Duration) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(15*time.Second, func(spec *api.JobSpec) { spec.DecryptWindowMs = window.Milliseconds() })
		r.cast(0, p.ballot(0)).receipt()
		data, host := p.ballot(1), r.Gateways[0].Host
		host.SetLag(40 * time.Millisecond)
		p.at(-70 * time.Millisecond)
		voter := r.stub(0, data)
		p.at(-10 * time.Millisecond)
		host.SetPaused(true)
		p.at(5 * time.Second)
		select {
		case <-voter.held:
			r.t.Fatal("the pause held nothing back")
		default:
		}
		host.SetPaused(false)
		if <-voter.held; voter.ticket == "" {
			r.t.Fatalf("no ticket: %v", voter.end().err)
		}
		r.cast(1, data, voter.ticket).receipt()
	})
}
