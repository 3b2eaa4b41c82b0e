package audit_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// An archive of version 2 has a revocation only where a batch has skipped a ballot for it.
func TestBugNoAuditShowsARevokedPassCountedInVersion2(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t) {
		return
	}
	f := newFixture(t, "plain")
	g, skipping := f.forge(), f.forge()
	skipping.skipRevoked(f.network.Treasury, 1)
	g.revoked, g.job.Final.Roll = skipping.revoked, skipping.job.Final.Roll
	g.resign()
	g.writeJSON("poll.json", g.job)
	if report := must(audit.Archive(t.Context(), f.network.Genesis, g.files, audit.Options{})); report.Verdict == audit.OK {
		t.Errorf("the log revokes pass 1, and the audit passes a count of %v", report.Counted)
	}
}
