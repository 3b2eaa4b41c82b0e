package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// version31 is the commit from which a rolling upgrade must work.
const version31 = "71e4a018"

// It needs the repository's history, and a minute to build that version.
func TestARollingUpgradeFromVersion31(t *testing.T) {
	bugtest.Heavy(t)
	today, source := product(t), t.TempDir()
	const build = `git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath ./cmd/quorumglass`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", build, "sh", version31, source).CombinedOutput(); err != nil {
		t.Fatalf("building version 3.1: %v\n%s", err, output)
	}
	if err := command(t.Context(), t, "upgrade", "--from", filepath.Join(source, "quorumglass"), "--bin", today, "--dir", t.TempDir()); err != nil {
		t.Error(err)
	}
}
