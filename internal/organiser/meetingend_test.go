package organiser

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

var cyToBo = rollchange.Delegation{Giver: "Cy Lée", Holder: "bo@example.org"}

func TestProxiesDoNotEndBeforeAMotionThatIsOpen(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, ctx := o.makeRollCalmly(), o.Context()
		o.id = o.motion(front)
		o.must(o.launching(ctx))
		o.await(isOpen)
		brief := cyToBo
		brief.EndsMs = o.poll().Job.ClosesMs() - 1
		o.refused(o.Delegate(ctx, front, brief), "close that motion first")
		o.must(o.Delegate(ctx, front, cyToBo))
		o.refused(o.MoveMeetingEnd(ctx, front, brief.EndsMs), "close that motion first")
		o.must(o.MoveMeetingEnd(ctx, front, brief.EndsMs+1))
	})
}

func TestProxiesAreNotEndedBetweenACloseAndItsSeal(t *testing.T) {
	inClub(t, func(o *office, n *bubble.Network) {
		front := o.makeRollCalmly()
		o.must(o.Delegate(o.Context(), front, cyToBo))
		written := o.poll().Plan
		written.Questions, written.Closes, written.MinBallots = draft("1m").Questions, "1m", 1
		var err error
		o.id, err = o.NewDraftOn(front, written)
		o.must(err)
		o.must(o.launching(o.Context()))
		number := o.await(isOpen).Number
		time.Sleep(time.Until(o.poll().Closes()) - 2*time.Second)
		n.Gateways[1].Kill() // the seal waits for ballots that it may have taken
		time.AfterFunc(10*time.Second, n.Gateways[1].Start)
		time.Sleep(2 * time.Second)
		o.must(o.EndProxies(o.Context(), front))
		if job, err := o.config.Client.Job(o.Context(), number); err != nil || job.Sealed == nil {
			t.Errorf("the proxies were ended while the poll was %v: %v", job.GetStage(), err)
		}
	})
}

func TestBugANewLinkShowsWhoHoldsAProxy(t *testing.T) {
	if bugtest.Open(t, `the log renews the proxy of number \d+ together with its holder's link`) {
		return
	}
	inClub(t, func(o *office, n *bubble.Network) {
		front := o.makeRollCalmly()
		o.must(o.Delegate(o.Context(), front, cyToBo))
		o.must(o.AmendMember(o.Context(), front, 1, new(rollchange.Renewal)))
		public, err := organising.New(n.Client).GetRoll(o.Context(), o.poll().Number)
		o.must(err)
		for serial, generation := range public.Generations {
			if records.IsProxy(generation) && public.RaisedAt[serial] == public.Revision {
				t.Errorf("the log renews the proxy of number %d together with its holder's link", serial)
			}
		}
	})
}
