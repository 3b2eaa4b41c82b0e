package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// awaitOutput runs a command until it says all these words.
func awaitOutput(s *clitest.Shell, line string, words ...string) {
	s.Helper()
	for deadline := time.Now().Add(2 * time.Minute); len(words) > 0; time.Sleep(200 * time.Millisecond) {
		if output := s.Run(line); strings.Contains(output, words[0]) {
			words = words[1:]
		} else if time.Now().After(deadline) {
			s.Fatalf("%s never said %q:\n%s", line, words[0], output)
		}
	}
}

// move runs the manual's commands for moving a stopped operator. The new machine is another folder.
func move(s *clitest.Shell, node *devnet.Node) {
	manual, err := os.ReadFile("../../docs/operators.md")
	_, section, found := strings.Cut(string(manual), "## Move to another machine")
	if err != nil || !found {
		s.Fatalf("the manual does not say how to move: %v", err)
	}
	const ssh = `ssh() { (cd "$NEW" && sh -ec "$2"); }` + "\n"
	home := s.TempDir()
	steps := exec.Command("sh", "-ec", ssh+codeBlock.FindStringSubmatch(section)[2])
	steps.Dir, steps.Env = filepath.Dir(node.KeysDir), append(os.Environ(), "NEW="+home)
	if output, err := steps.CombinedOutput(); err != nil {
		s.Fatalf("%v\n%s", err, output)
	}
	if left, _ := filepath.Glob(filepath.Join(node.KeysDir, "*.key")); len(left) > 0 {
		s.Errorf("the old machine still has %v", left)
	}
	node.KeysDir, node.DataDir = filepath.Join(home, "keys"), filepath.Join(home, "data")
}

func TestACommitteeThatMovesIsShownAwayAndThenDecrypts(t *testing.T) {
	t.Parallel()
	bugtest.Tool(t, "shred")
	s := &clitest.Shell{T: t, Binary: devnettest.Binary(t), Dir: t.TempDir()}
	s.Network = devnettest.Start(t, devnet.Config{Binary: s.Binary, Gateways: 2, Stakes: devnet.EqualStakes(3), FoundFlags: []string{"--away-after=8s"}})
	s.Env = clitest.EnvOf(s.Network, s.Binary)
	const create = "poll create --title Ferry --option Yes --option No --voters 3 --min-ballots 1 --committee 3 --closes "
	s.Run(create + "1h")
	s.Run(create + clitest.Closes + " --decrypt-window 10m")
	s.Run("vote " + s.Pass("poll-2-credentials.csv") + " Yes")
	awaitOutput(s, "poll show 1", "3 of 3 are present")

	for _, node := range s.Network.Operators {
		node.Stop()
	}
	awaitOutput(s, "poll show 1", "0 of 3 are present", "Warning: 3 members are away, which leaves too few")
	awaitOutput(s, "poll show 1 --json", `"present":0`, `"away":true`)
	for _, node := range s.Network.Operators {
		move(s, node)
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
	}
	awaitOutput(s, "poll show 1", "3 of 3 are present")
	s.Run("vote " + s.Pass("poll-1-credentials.csv") + " No")
	awaitOutput(s, "results 2 --wait --csv", "Ferry,Yes,1,")
	s.Run("audit 2")
}
