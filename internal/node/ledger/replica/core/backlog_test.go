package core

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// A replica that was down in a rush must apply all of it before it signs. If another fails meanwhile, three are up and two can sign.
func TestBugASecondFaultStopsTheLedgerWhileAReplicaAppliesItsBacklog(t *testing.T) {
	if bugtest.Open(t, `nothing is cosigned; the late one has applied`) {
		return
	}
	playSize(t, size{3, 4}, func(w *world) {
		w.cosign(0)
		w.heal()
		late := w.follower()
		late.crash()
		for range 20 * MaxApply {
			w.leader().propose()
			w.run(time.Millisecond)
		}
		late.applyTakes = 2 * time.Second
		late.boot()
		w.runUntil(time.Minute, late.open)
		w.leader().crash()
		w.run(2 * time.Second)
		before := w.notary.cosigned.N
		if w.leader().propose(); !w.runUntil(5*time.Second, func() bool { return w.notary.cosigned.N > before }) {
			violated("nothing is cosigned; the late one has applied %d entries of %d", late.disk.Applied.Index, w.judge.last)
		}
	})
}
