package report

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

func TestAReplicaIsBackOnceItIsOpenAndLevel(t *testing.T) {
	h := &history.History{
		Run: history.Run{Nodes: []history.Node{{Name: "steady", Kind: history.Ledger}, {Name: "wiped", Kind: history.Ledger}}},
		Faults: []history.Fault{
			{Do: workload.Wipe, Nodes: []string{"wiped"}, From: 1, To: new(2.0)},
			{Do: workload.Kill, Nodes: []string{"steady"}, From: 20, To: new(21.0)},
		},
	}
	for second := range uint64(20) {
		// The wiped one opens at 5 s, and applies twice as fast as the log grows.
		caughtUp := min(100*second, 200*(max(second, 5)-5))
		h.Replicas = append(h.Replicas,
			history.Replica{Name: "steady", At: float64(second), Open: true, Revision: 100 * second, Leaves: second},
			history.Replica{Name: "wiped", At: float64(second) + 0.5, Open: second >= 5, Revision: caughtUp},
		)
	}
	l := ledgerOf(h)
	if wiped := l.Returns[0]; *wiped.Open != 3.5 || *wiped.Level != 7.5 {
		t.Errorf("it was open after %v s and level after %v", *wiped.Open, *wiped.Level)
	}
	if late := l.Returns[1]; late.Open != nil || late.Level != nil {
		t.Errorf("one that was never seen again has %+v", late)
	}
	if len(l.Growth) != growthSteps || l.Growth[growthSteps-1].Leaves != 19 {
		t.Errorf("the growth is %+v", l.Growth)
	}
}
