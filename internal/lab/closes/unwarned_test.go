package closes

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestBugACutThatOnlyVotersMeetLeavesNoWarning(t *testing.T) {
	if bugtest.Open(t, `is lost with no warning`) {
		return
	}
	story{blows: []blow{{siteCut, -20 * time.Second, 5 * time.Second}}, gateways: 1, direct: true}.play(t)
}

// One switch takes away every gateway, and enough replicas to stop the ledger.
func TestBugAnOutageHidesTheCutOfASiteThatHasEveryGateway(t *testing.T) {
	if bugtest.Open(t, `is lost with no warning`) {
		return
	}
	uplinkCut := fault{"uplink cut", all, func(s *site) func() {
		s.Replicas[1].Cut()
		heal := s.cut(append(s.Replicas[:1:1], s.Gateways...))
		return func() {
			heal()
			s.Replicas[1].Heal()
		}
	}}
	story{blows: []blow{{uplinkCut, -10 * time.Second, 3 * time.Second}}, gateways: 2, direct: true}.play(t)
}
