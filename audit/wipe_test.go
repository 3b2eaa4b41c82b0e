package audit_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
)

func TestAFullAuditNeedsNoOperator(t *testing.T) {
	t.Parallel()
	withRowSite(t, func(t *testing.T, s *rowSite) {
		p := s.plainPoll(3)
		s.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
		for _, operator := range s.Operators {
			operator.Wipe()
		}
		if report := must(audit.Live(s.Context(), s.NewClient(), p.ID, audit.Options{})); !report.Established || report.Ballots != 3 {
			t.Errorf("%d ballots, %+v", report.Ballots, report.Checks)
		}
	})
}
