package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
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

// A snapshot is taken only if two replicas have the same state, and here those are of two versions.
func TestReplicasOfBothVersionsGiveOneSnapshot(t *testing.T) {
	bugtest.Heavy(t)
	today, source := product(t), buildVersion31(t)
	old := filepath.Join(source, "quorumglass")
	flags := func(node *devnet.Node) []string {
		return map[devnet.Kind][]string{devnet.Ledger: {"--log-mib=1"}}[node.Kind]
	}
	d := newDesk(t, source, devnet.Config{Flags: flags})
	d.restart(d.Ledgers[0], today)
	third := d.Ledgers[2]
	for installs, binary := range []string{today, old} {
		third.Kill()
		d.must(os.RemoveAll(third.DataDir))
		polls := slices.Concat(d.create(), d.create(), d.create())
		d.vote(0, polls)
		d.vote(1, polls[:len(oldKinds)])
		d.close(polls[:len(oldKinds)])
		third.Install(binary)
		d.must(third.Start())
		d.until(func() bool {
			log, _ := os.ReadFile(third.LogPath)
			return strings.Count(string(log), "installed a snapshot") > installs && d.isOpen(third)
		})
	}
}
