package casting_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

func TestAStubThatItsRowHasOvertakenCostsTheLedgerOneCall(t *testing.T) {
	run(t, bubble.Config{Stopped: true}, func(r *rig) {
		calls := r.slowToAnswer(apiconnect.LedgerServiceGetFatesProcedure, func() {})
		r.Start()
		data := r.poll(time.Minute).ballot(0)
		r.cast(1, data).receipt()
		time.Sleep(time.Second)
		r.stub(0, data).receipt()
		if time.Sleep(time.Second); calls.Load() != 1 {
			r.t.Errorf("%d replicas were asked", calls.Load())
		}
	})
}

func TestTheMetricsShowAShardsWindow(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		r.cast(0, r.poll(time.Minute).ballot(0)).receipt()
		time.Sleep(time.Second)
		if size, used, aim := r.metric(0, "window_ballots"), r.metric(0, "window_used_ballots"), r.metric(0, "window_aim_seconds"); size == 0 || used != 0 || aim != 1 {
			r.t.Errorf("it has room for %v, of which %v are used, and aims at %v s", size, used, aim)
		}
	})
}
