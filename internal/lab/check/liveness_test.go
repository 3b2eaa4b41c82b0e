package check

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

func TestADealingIsOwedInAWindowOfAnyLength(t *testing.T) {
	for _, left := range []float64{0.1, 0.99, 3} {
		w := newWorld(t)
		w.record.Drawn = new(closes - left)
		w.strike(workload.Pause, replicas, 1, *w.record.Drawn-0.1)
		h := w.history()
		p := History(h).Polls[0]
		p.Record.Failure = ledgerUnavailable
		j := &judge{Judgement: Judgement{liveness: newLiveness(h)}}
		if owed, _ := j.members(p.Record.Committee, j.keyGen(p)); owed != 10 {
			t.Errorf("with %v s left, %d live members of 10 owed a dealing", left, owed)
		}
	}
}

func TestAReplicaIsExcusedAtTheGateForOneSecond(t *testing.T) {
	for _, test := range []struct {
		name   string
		paused float64
		atGate []string
		quorum bool
	}{
		{"it is through", 11.1, nil, true},
		{"it has only just returned", 11.9, replicas[:1], false},
		{"it has had its time", 12.1, replicas[:1], true},
	} {
		w := newWorld(t)
		w.strike(workload.Kill, replicas[:1], 10, 11)
		w.strike(workload.Slow, replicas[2:], 11.2, 11.5) // no other fault gives it more time
		w.faults[len(w.faults)-1].AtGate = test.atGate
		w.strike(workload.Pause, replicas[1:2], test.paused, 20)
		w.faults[len(w.faults)-1].AtGate = test.atGate
		if got := newLiveness(w.history()).quorum.contains(15); got != test.quorum {
			t.Errorf("%s: the ledger had a quorum: %v", test.name, got)
		}
	}
}

func TestAReplicaThatOnlyAnswersLetsAnotherThroughTheGate(t *testing.T) {
	for _, answers := range []bool{false, true} {
		w := newWorld(t)
		w.strike(workload.Pause, replicas[2:], 5, 20)
		w.faults[len(w.faults)-1].Answers = answers
		w.strike(workload.Kill, replicas[:1], 10, 11)
		if got := newLiveness(w.history()).quorum.contains(15); got != answers {
			t.Errorf("with a third that answers: %v, the ledger had a quorum: %v", answers, got)
		}
	}
}
