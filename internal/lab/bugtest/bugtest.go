// Package bugtest marks the tests that an ordinary run treats apart: those of bugs that are
// still open, those that are too heavy for it, and those that the machine lacks something for.
package bugtest

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Open marks a test that shows a bug which is not mended, and so is expected to fail.
// docs/known-issues.md must name the test. Begin it with:
//
//	if bugtest.Open(t, `\d+ voters were lost`) {
//		return
//	}
//
// message is a regular expression for what the bug's own assertion prints when it fails, so that a broken set-up
// cannot pass for the bug. It must match nothing that the test only logs. If several assertions can show the bug, join them with |.
//
// Open runs the test in a process of its own, logs what it said, and returns true. It fails t if the bug does not show.
// Some bugs do not show in every run, so a test that passes, or fails for another reason, is tried [maxRuns] times.
// With STRICT=1 in the environment Open returns false, and the test fails like any other.
//
// STRICT so lists the open bugs; there is no gain to measure. It is off because CI must pass with them.
// Turn it on to see one, or to try a fix (journal/bugs/README.md).
func Open(t *testing.T, message string) bool {
	t.Helper()
	shown := regexp.MustCompile(message)
	if shown.MatchString("") {
		t.Fatalf("%#q matches any failure; give the message of the bug's own assertion", message)
	}
	if os.Getenv("STRICT") == "1" {
		return false
	}
	var otherFailure []byte
	for range maxRuns {
		output, err := alone(t).CombinedOutput()
		switch text := string(output); {
		case !strings.Contains(text, "=== RUN   "+t.Name()+"\n"):
			t.Errorf("the test did not run: %v\n%s", err, quoted(output))
		case strings.Contains(text, "panic: test timed out"):
			t.Errorf("the test hung, which shows no bug:\n%s", quoted(output))
		case err != nil && !shown.MatchString(text):
			otherFailure = output
			continue
		case err != nil:
			t.Logf("failed as expected:\n%s", quoted(output))
		case strings.Contains(text, "--- SKIP: "+t.Name()+" "):
			t.Skip(quoted(output))
		default:
			continue
		}
		return true
	}
	if otherFailure != nil {
		t.Errorf("the test failed for another reason: none of %d runs said %#q. The last failure was:\n%s", maxRuns, shown, quoted(otherFailure))
		return true
	}
	t.Errorf("the bug did not show in %d runs. If it is mended, take out bugtest.Open, the Bug in the test's name, and its known issue", maxRuns)
	return true
}

// maxRuns is how often an open bug's test is run before the bug is taken not to show.
const maxRuns = 5

// alone returns the command that runs only t, strictly.
func alone(t *testing.T) *exec.Cmd {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.Command(os.Args[0], "-test.v", "-test.run="+pattern, fmt.Sprintf("-test.short=%t", testing.Short()))
	if deadline, ok := t.Deadline(); ok {
		cmd.Args = append(cmd.Args, "-test.timeout="+(time.Until(deadline)/2).String())
	}
	cmd.Env = append(os.Environ(), "STRICT=1")
	// Nodes that a test leaves behind when it panics may keep its output open.
	cmd.WaitDelay = 5 * time.Second
	return cmd
}

// quoted keeps the lines of another run from being read as this run's own.
func quoted(output []byte) string {
	return "| " + strings.NewReplacer("\n", "\n| ", "--- ", "", "=== ", "").Replace(strings.TrimSpace(string(output)))
}

// Heavy skips a test that takes minutes or gigabytes, unless HEAVY=1 is in the
// environment. The same bug must have a small test too, which always runs.
//
// HEAVY shows such bugs at their real size; how much more it finds was not measured. It is off to keep CI
// short. Turn it on before a release, on quiet cores (journal/bugs/skips-in-ci.md).
func Heavy(t *testing.T) {
	t.Helper()
	if os.Getenv("HEAVY") != "1" {
		t.Skip("takes minutes or gigabytes; set HEAVY=1 to run it")
	}
}

// Lack skips a test that needs something which this machine does not have.
// CI must have everything, so there the test fails.
func Lack(t testing.TB, what string) {
	t.Helper()
	// CI=true keeps a missing tool from hiding a test; there is no gain to measure. It is off so that the tests
	// run with Go alone. Turn it on where every tool is installed, as .ci/run does (journal/bugs/skips-in-ci.md).
	if os.Getenv("CI") == "true" {
		t.Fatal("this machine lacks " + what)
	}
	t.Skip("SKIPPED, for lack of " + what)
}

// Tool returns the path of a program. It is a [Lack] if that is not installed.
func Tool(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		Lack(t, name)
	}
	return path
}
