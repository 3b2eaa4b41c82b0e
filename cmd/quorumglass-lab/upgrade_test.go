package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// version31 is the commit from which a rolling upgrade must work.
const version31 = "71e4a018"

// buildVersion31 returns a folder with its source and its program. It needs the repository's history, and a minute.
func buildVersion31(t *testing.T) string {
	source := t.TempDir()
	const build = `git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath ./cmd/quorumglass`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", build, "sh", version31, source).CombinedOutput(); err != nil {
		t.Fatalf("building version 3.1: %v\n%s", err, output)
	}
	return source
}

func TestARollingUpgradeFromVersion31(t *testing.T) {
	bugtest.Heavy(t)
	today, old := product(t), filepath.Join(buildVersion31(t), "quorumglass")
	for _, course := range []string{"--order runbook", "--order reverse --shards 1", "--stragglers --shards 1", "--stragglers --order reverse", "--stragglers --order shuffled --shards 2"} {
		t.Run(course, func(t *testing.T) {
			if err := command(t.Context(), t, append([]string{"upgrade", "--from", old, "--bin", today, "--dir", t.TempDir()}, strings.Fields(course)...)...); err != nil {
				t.Error(err)
			}
		})
	}
}
