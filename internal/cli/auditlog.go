package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/quorumglass/quorumglass/audit"
)

type logAuditView struct{ *audit.LogReport }

func (v logAuditView) writeText(w io.Writer) {
	for _, finding := range v.Findings {
		fmt.Fprintln(w, plain(finding.Detail))
	}
	for _, reset := range v.Resets {
		fmt.Fprintf(w, "The keepers reset the ledger at %s. What it had lost is not in this log.\n", localTime(reset))
	}
	if len(v.Findings) == 0 {
		fmt.Fprintf(w, "The log's %d events put nothing in anybody's name that they did not sign. %d signatures hold.\n", v.Events, v.Signatures)
	}
}

func auditLog(ctx context.Context, s *session) error {
	c, err := s.connect()
	if err != nil {
		return err
	}
	progress, clear := s.progress("Reading the log")
	report, err := audit.LogWith(ctx, c, s.auditOptions(progress))
	clear()
	if err != nil {
		return err
	}
	if err := s.print(logAuditView{report}); err != nil {
		return err
	}
	switch {
	case len(report.Findings) == 0:
		return nil
	case report.Findings[0].Fault == audit.Unsigned:
		return checkError{fmt.Errorf("the audit found writes that were %s", audit.Unsigned)}
	}
	return checkError{fmt.Errorf("the audit found: %s", report.Findings[0].Fault)}
}
