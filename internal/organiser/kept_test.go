package organiser

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

func TestAnEarlierResetFailsNoDraft(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		old := n.CopyLedger()
		o.must(o.launching(t.Context()))
		n.ResetTo(old)
		n.Start()
		time.Sleep(5 * pace)
		n.Client.Era(t.Context())
		if n.Client.LastReset().IsZero() {
			t.Fatal("the setup went wrong: the client knows of no reset")
		}
		var err error
		o.id, err = o.Copy(o.id)
		o.must(err)
		p, err := o.forgetLost(n.Client, o.poll())
		if o.must(err); p.ResetMs != 0 {
			t.Error("the draft is marked as lost")
		}
		o.must(o.db.Set(o.id, func(p *Poll) { // as version 3.0 stored it
			p.SetJob(&api.Job{Stage: api.Stage_STAGE_FAILED, Final: &api.Final{Failure: api.Failure_FAILURE_LEDGER_RESET}})
		}))
		o.must(o.launching(t.Context()))
		o.run()
		o.await(isOpen)
		o.must(o.vote(o.link(0)))
	})
}

func TestAResultThatAwaitsItsReleaseIsNotDeleted(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o, locked := officeIn(t, n), draft("3m")
		locked.Locked = true
		o.must(o.SaveDraft(o.id, locked))
		o.must(o.launching(t.Context()))
		o.run()
		o.await(isOpen)
		for voter := range uint32(3) {
			o.must(o.vote(o.link(voter)))
		}
		time.Sleep(3 * time.Minute)
		o.await(func(s Status) bool { return s.Stage == Complete })
		o.stop()
		o.refused(o.Delete(o.id), "Release it first")
		o.must(o.Release(t.Context(), o.id))
		o.must(o.Delete(o.id))
	})
}
