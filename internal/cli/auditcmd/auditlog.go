package auditcmd

import (
	"context"
	"fmt"
	"io"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
)

type logAuditView struct{ *audit.LogReport }

func (v logAuditView) WriteText(w io.Writer) {
	for _, finding := range v.Findings {
		fmt.Fprintln(w, display.Plain(finding.Detail))
	}
	for _, reset := range v.Resets {
		fmt.Fprintf(w, "The keepers reset the ledger at %s. What it had lost is not in this log.\n", display.LocalTime(reset))
	}
	if len(v.Findings) == 0 {
		fmt.Fprintf(w, "The log's %d events put nothing in anybody's name that they did not sign. %d signatures hold.\n", v.Events, v.Signatures)
	}
}

func auditLog(ctx context.Context, s *command.Session) error {
	c, err := s.Connect()
	if err != nil {
		return err
	}
	progress, clear := s.Progress("Reading the log")
	report, err := audit.LogWith(ctx, c, Options(s, progress))
	clear()
	if err != nil {
		return err
	}
	if err := s.Print(logAuditView{report}); err != nil {
		return err
	}
	switch {
	case len(report.Findings) == 0:
		return nil
	case report.Findings[0].Fault == audit.Unsigned:
		return command.CheckError{Err: fmt.Errorf("the audit found writes that were %s", audit.Unsigned)}
	}
	return command.CheckError{Err: fmt.Errorf("the audit found: %s", report.Findings[0].Fault)}
}
