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

// These are the commits from which a rolling upgrade must work. CI plays the one from the previous release.
const version31, previousRelease = "71e4a018", "9eb29e66"

// buildRelease returns a folder with a release's source and its program. That takes the repository's history,
// so a shallow clone or a source archive skips the test, even in CI. .ci/run then says so in its last lines.
func buildRelease(t *testing.T, commit string) string {
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf(`SKIPPED, for lack of commit %s in the history; "git fetch --unshallow" brings it`, commit)
	}
	source := t.TempDir()
	const build = `git -C ../.. archive "$1" | tar -x -C "$2" && CGO_ENABLED=0 go build -C "$2" -trimpath -buildvcs=false ./cmd/quorumglass`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", build, "sh", commit, source).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, output)
	}
	return source
}

// Its parts race no clock, but they fill the cores, so no other test runs beside them.
func TestAnUpgradeFromThePreviousRelease(t *testing.T) {
	today, source, next := product(t), buildRelease(t, previousRelease), impatient(t)
	t.Run("its tools work, in polls of every kind and stage", func(t *testing.T) {
		t.Parallel()
		d := newDesk(t, source, devnet.Config{})
		polls, gateways := d.upgradeAmidPolls(next), d.GatewayURLs()
		for i, p := range polls { // one gateway is upgraded, and the other is not
			d.check(p, gateways[i%len(gateways)], today)
		}
		d.checkLog()
	})
	t.Run("replicas of both give one snapshot", func(t *testing.T) {
		t.Parallel()
		shareASnapshot(t, today, source)
	})
}

func TestARollingUpgradeFromVersion31(t *testing.T) {
	bugtest.Heavy(t)
	today, old := product(t), filepath.Join(buildRelease(t, version31), "quorumglass")
	for _, course := range []string{"--order runbook", "--order reverse --shards 1", "--stragglers --shards 1", "--stragglers --order reverse", "--stragglers --order shuffled --shards 2"} {
		t.Run(course, func(t *testing.T) {
			if err := command(t.Context(), t, append([]string{"upgrade", "--from", old, "--bin", today, "--dir", t.TempDir()}, strings.Fields(course)...)...); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestReplicasOfBothVersionsGiveOneSnapshot(t *testing.T) {
	bugtest.Heavy(t)
	shareASnapshot(t, product(t), buildRelease(t, version31))
}

// A snapshot is taken only if two replicas have the same state, and here those are of two versions.
func shareASnapshot(t *testing.T, today, source string) {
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
