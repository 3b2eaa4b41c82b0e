package audit_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

// The runbook leaves a dropped gateway running, and the poll's links name it.
func TestAnAuditThroughADroppedGatewayGetsTheBallots(t *testing.T) {
	t.Parallel()
	s := startSite(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)})
	id, _ := s.vote(s.smallPoll(), 0, 0)
	settings := s.Genesis.Settings
	dropped := settings.Gateways[0].URL
	settings.Gateways = settings.Gateways[1:]
	must(0, s.honest.Amend(t.Context(), devnettest.FirstAmendment(t, s.Network, settings)))
	s.close(id)
	s.await(id, api.Stage_STAGE_COMPLETE)
	time.Sleep(3 * time.Second) // in which the boxes stop serving it

	if report := must(audit.Live(t.Context(), s.via(dropped), id, audit.Options{})); !report.Established {
		t.Errorf("got %s with %v", report.Verdict, report.Checks)
	}
}
