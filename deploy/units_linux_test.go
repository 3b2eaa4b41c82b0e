package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

var kinds = []string{"ledger", "box", "gateway", "operator", "signin"}

// systemd only warns of a setting that it cannot read, and goes on without it.
func TestSystemdReadsEveryLineOfTheUnits(t *testing.T) {
	for _, kind := range kinds {
		name := "quorumglass-" + kind + ".service"
		checkUnit(t, name, read(name))
	}
}

func checkUnit(t *testing.T, name, text string) {
	path := filepath.Join(t.TempDir(), name)
	unit := strings.ReplaceAll(text, "/usr/local/bin/quorumglass", must(os.Executable())) // it must exist
	must(0, os.WriteFile(path, []byte(unit), 0o644))
	out, err := exec.Command(bugtest.Tool(t, "systemd-analyze"), "verify", path).CombinedOutput()
	if err != nil || strings.Contains(string(out), name) {
		t.Errorf("%s: %v: %s", name, err, out)
	}
}

// A node dies of SIGPIPE if its log's socket breaks.
func TestANodeThatASignalEndsIsStartedAgain(t *testing.T) {
	restarts := regexp.MustCompile(`(?m)^(Restart=always|RestartForceExitStatus=SIGHUP SIGPIPE)$`)
	for _, kind := range kinds {
		if !restarts.MatchString(read("quorumglass-" + kind + ".service")) {
			t.Errorf("the %s would stay stopped after SIGHUP or SIGPIPE", kind)
		}
	}
}
