package bugtest

import (
	"os"
	"strings"
	"testing"
)

func TestAnOpenBugFailsOnlyWhenStrict(t *testing.T) {
	const inner = "BUGTEST_INNER"
	if os.Getenv(inner) != "" {
		if Open(t) {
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
		Open(t)
		return
	}
	cmd := alone(t)
	cmd.Env = append(cmd.Env, inner+"=1", "STRICT=0")
	output, err := cmd.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "the bug did not show") {
		t.Errorf("the test ended with %v:\n%s", err, output)
	}
}
