// Package devnettest gives tests a network of real processes.
package devnettest

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

// firstBuild keeps parallel tests from all compiling the product at once, while the cache lacks it.
var firstBuild sync.Once

// Binary builds the product and returns its path. The go command caches what it
// builds for "go run", so only the first test to ask pays for it.
func Binary(t testing.TB) string {
	t.Helper()
	var path string
	firstBuild.Do(func() { path = build(t) })
	if path == "" {
		path = build(t)
	}
	return path
}

func build(t testing.TB) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "quorumglass")
	run := exec.Command("go", "run", "-trimpath", "-exec", "cp", "github.com/quorumglass/quorumglass/cmd/quorumglass", path)
	run.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := run.CombinedOutput(); err != nil {
		t.Fatalf("building the product: %v\n%s", err, output)
	}
	return path
}

// Start runs a network until the test ends. What config leaves unset is the
// least that works: the toy profile and one replica. A node that ends by itself
// fails the test.
func Start(t testing.TB, config devnet.Config) *devnet.Network {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	config.Dir = cmp.Or(config.Dir, t.TempDir())
	config.Profile = cmp.Or(config.Profile, "toy")
	config.Ledgers = cmp.Or(config.Ledgers, 1)
	network, err := devnet.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		network.Stop()
		for _, node := range network.Nodes() {
			if err := node.Crashed(); err != nil {
				t.Error(err)
			}
		}
		if t.Failed() {
			showWarnings(t, network)
		}
	})
	if err := network.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	return network
}

func showWarnings(t testing.TB, network *devnet.Network) {
	const most = 10
	for _, node := range network.Nodes() {
		log, _ := os.ReadFile(node.LogPath)
		var warnings []string
		for line := range strings.Lines(string(log)) {
			if !strings.Contains(line, "level=INFO") {
				warnings = append(warnings, line)
			}
		}
		if len(warnings) > 0 {
			t.Logf("%s:\n%s", node.Name, strings.Join(warnings[max(0, len(warnings)-most):], ""))
		}
	}
}
