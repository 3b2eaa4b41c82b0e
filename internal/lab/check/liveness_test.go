package check

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

func TestNoDealingIsOwedAfterADrawInTheLastSecond(t *testing.T) {
	const requested = 1.0
	for _, test := range []struct {
		name    string
		left    float64
		failure string
		// The ledger is out from the request until so long before the draw.
		idle float64
		// If not zero, a replica is lost so long before the close.
		lost float64
		owed int
	}{
		{"a moment", 0.1, ledgerUnavailable, 0.1, 0, 0},
		{"under a second", 0.99, ledgerUnavailable, 0.1, 0, 0},
		{"over a second", 1.01, ledgerUnavailable, 0.1, 0, 10},
		{"three seconds", 3, ledgerUnavailable, 0.1, 0, 10},
		{"members who were live throughout are never to blame", 0.1, keyGenTimeout, 0.1, 0, 10},
		{"the draw was not yet owed", 0.1, ledgerUnavailable, 4.9, 0, 0},
		{"the draw was owed sooner", 0.1, ledgerUnavailable, 5.1, 0, 10},
		{"a replica's loss that leaves a quorum excuses nothing", 1.01, ledgerUnavailable, 0.1, 0.9, 10},
	} {
		w := newWorld(t)
		w.record.Drawn = new(closes - test.left)
		w.strike(workload.Pause, replicas, requested, *w.record.Drawn-test.idle)
		if test.lost > 0 {
			w.strike(workload.Pause, replicas[:1], closes-test.lost, closes)
		}
		h := w.history()
		p, j := History(h).Polls[0], &judge{Judgement: Judgement{liveness: newLiveness(h)}}
		p.Record.Failure = test.failure
		if owed, _ := j.members(p.Record.Committee, j.keyGen(p)); owed != test.owed {
			t.Errorf("%s: %d live members owed a dealing, not %d", test.name, owed, test.owed)
		}
	}
}

func TestAReplicaThatIsStillAtTheGateIsNoVoter(t *testing.T) {
	for _, atGate := range [][]string{nil, replicas[:1]} {
		w := newWorld(t)
		w.strike(workload.Kill, replicas[:1], 10, 11)
		w.strike(workload.Pause, replicas[1:2], 11.1, 20)
		w.faults[len(w.faults)-1].AtGate = atGate
		if got := newLiveness(w.history()).quorum.contains(15); got != (atGate == nil) {
			t.Errorf("with %v at the gate, the ledger had a quorum: %v", atGate, got)
		}
	}
}
