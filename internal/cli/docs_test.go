package cli

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// The documents' commands are tested as they stand in the Markdown. A file's
// "sh" blocks are run in order, as one script, in an empty folder and against a
// fresh network. Commands that a test cannot run, because they need root, never
// end, or run these tests, go in "shell" blocks, and are only parsed.
var (
	codeBlock = regexp.MustCompile("(?ms)^ *```(sh|shell)\n(.*?)^ *```$")
	// closingTime is the one thing that is changed: a reader needs minutes.
	closingTime = regexp.MustCompile(`(closes:? )\d+[mh]\b`)
	// invocation finds our command's words, up to the shell's next operator.
	invocation = regexp.MustCompile(`(?m)(?:^ *|[(|&;] *|sudo (?:-u \S+ )?)(?:\S*bin/)?quorumglass ([^\n|&;<>#)]*)`)
	makeTarget = regexp.MustCompile(`(?m)^ *make ([a-z-]+)`)
)

func documents(t *testing.T) []string {
	top, _ := filepath.Glob("../../*.md")
	guides, _ := filepath.Glob("../../docs/*.md")
	if len(guides) == 0 {
		t.Fatal("found no documents")
	}
	return append(top, guides...)
}

// blocks returns a document's blocks to be run, and all of its blocks.
func blocks(t *testing.T, path string) (runnable, all string) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range codeBlock.FindAllStringSubmatch(string(text), -1) {
		if all += block[2]; block[1] == "sh" {
			runnable += block[2]
		}
	}
	return runnable, all
}

func TestDocumentedCommandsRun(t *testing.T) {
	t.Parallel()
	binary := devnettest.Binary(t)
	for _, path := range documents(t) {
		script, _ := blocks(t, path)
		if script == "" {
			continue
		}
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			_, settings := clitest.NetworkEnv(t, binary, organising.SmallCommittee)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			shell := exec.CommandContext(ctx, "sh", "-exc", closingTime.ReplaceAllString(script, "${1}"+clitest.Closes))
			shell.Dir, shell.Env, shell.WaitDelay = t.TempDir(), append(os.Environ(), settings...), time.Second
			output, err := shell.CombinedOutput()
			if t.Logf("%s", output); err != nil {
				t.Errorf("%v; a block that is not meant to be run must be marked \"shell\"", err)
			}
		})
	}
}

func TestDocumentedCommandsExist(t *testing.T) {
	makefile, err := os.ReadFile("../../Makefile")
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range documents(t) {
		_, script := blocks(t, path)
		script = strings.ReplaceAll(script, "\\\n", " ")
		for _, match := range invocation.FindAllStringSubmatch(script, -1) {
			if problem := checkInvocation(strings.Fields(match[1])); problem != "" {
				t.Errorf("%s: quorumglass %s: %s", path, match[1], problem)
			}
		}
		for _, match := range makeTarget.FindAllStringSubmatch(script, -1) {
			if !strings.Contains(string(makefile), "\n"+match[1]+":") {
				t.Errorf("%s: the Makefile has no target %q", path, match[1])
			}
		}
	}
}

// checkInvocation checks the names of a command and its flags, but not values,
// which in a document may be placeholders.
func checkInvocation(words []string) (problem string) {
	root := newRoot()
	root.InitDefaultCompletionCmd()
	cmd, rest, err := root.Find(words)
	if err != nil {
		return err.Error()
	}
	if cmd.HasSubCommands() && len(rest) > 0 && !strings.HasPrefix(rest[0], "-") {
		return cobra.NoArgs(cmd, rest).Error()
	}
	cmd.InitDefaultHelpFlag()
	for _, word := range rest {
		flag, isFlag := strings.CutPrefix(word, "--")
		if name, _, _ := strings.Cut(flag, "="); isFlag && cmd.Flag(name) == nil {
			return "there is no flag --" + name
		}
	}
	return ""
}

func TestCheckInvocation(t *testing.T) {
	for line, sound := range map[string]bool{
		"poll create FILE --voters=N --config x": true,
		"operator --keys k":                      true,
		"poll make":                              false,
		"pole create":                            false,
		"audit 1 --fast":                         false,
	} {
		if problem := checkInvocation(strings.Fields(line)); (problem == "") != sound {
			t.Errorf("%q: got problem %q", line, problem)
		}
	}
}
