package pollcmd

import (
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

func TestPassesThatCannotBeReadMayBeOut(t *testing.T) {
	if !new(lateIssue).isWritten(&rollchange.Issuing{File: clitest.MakeUnreadable(t, filepath.Join(t.TempDir(), "passes.csv"))}) {
		t.Error("they could be issued to somebody else")
	}
}
