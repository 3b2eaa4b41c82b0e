package bugtest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOpenBugFailsOnlyWhenStrict(t *testing.T) {
	const inner = "BUGTEST_INNER"
	if os.Getenv(inner) != "" {
		if Open(t, "the bug showed") {
			return
		}
		t.Fatal("the bug showed")
	}
	for strict, fails := range map[string]bool{"0": false, "1": true} {
		cmd := alone(t)
		cmd.Env = append(cmd.Env, inner+"=1", "STRICT="+strict)
		output, err := cmd.CombinedOutput()
		if (err != nil) != fails || !strings.Contains(string(output), "the bug showed") {
			t.Errorf("with STRICT=%s the test ended with %v:\n%s", strict, err, output)
		}
	}
}

func TestAnOpenBugThatDoesNotShowFails(t *testing.T) {
	const inner = "BUGTEST_INNER"
	if os.Getenv(inner) != "" {
		Open(t, "the bug showed")
		return
	}
	cmd := alone(t)
	cmd.Env = append(cmd.Env, inner+"=1", "STRICT=0")
	output, err := cmd.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "the bug did not show") {
		t.Errorf("the test ended with %v:\n%s", err, output)
	}
}

func TestABrokenSetUpDoesNotPassForTheBug(t *testing.T) {
	const inner = "BUGTEST_INNER"
	if os.Getenv(inner) != "" {
		if Open(t, "the bug showed") {
			return
		}
		t.Fatal("the network did not start")
	}
	cmd := alone(t)
	cmd.Env = append(cmd.Env, inner+"=1", "STRICT=0")
	output, err := cmd.CombinedOutput()
	if text := string(output); err == nil || !strings.Contains(text, "failed for another reason") || !strings.Contains(text, "the network did not start") {
		t.Errorf("the test ended with %v:\n%s", err, output)
	}
}

func TestARunThatFailsForAnotherReasonIsTriedAgain(t *testing.T) {
	const inner = "BUGTEST_INNER"
	if mark := os.Getenv(inner); mark != "" {
		if Open(t, `\d+ voters were lost|the poll failed`) {
			return
		}
		if isFirstRun := os.Mkdir(mark, 0o700) == nil; isFirstRun {
			t.Fatal("the network did not start")
		}
		t.Fatal("3 voters were lost")
	}
	cmd := alone(t)
	cmd.Env = append(cmd.Env, inner+"="+filepath.Join(t.TempDir(), "ran"), "STRICT=0")
	if output, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(output), "3 voters were lost") {
		t.Errorf("the test ended with %v:\n%s", err, output)
	}
}
