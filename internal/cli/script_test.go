package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
)

func TestMain(m *testing.M) { clitest.Main(m) }

// TestScripts runs each file of testdata against a network of its own.
func TestScripts(t *testing.T) {
	t.Parallel()
	binary := devnettest.Binary(t)
	scripts, _ := filepath.Glob("testdata/*.txtar")
	for _, script := range scripts {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			network, settings := clitest.NetworkEnv(t, binary, 4)
			testscript.Run(t, testscript.Params{
				Files: []string{script},
				Setup: func(env *testscript.Env) error {
					env.Vars = append(env.Vars, settings...)
					env.Vars = append(env.Vars, "QUORUMGLASS_COMMITTEE=3", "CLOSES="+clitest.Closes, "TZ=UTC",
						"OPERATOR_KEYS="+network.Operators[0].KeysDir, "KEEPER_KEY="+filepath.Join(network.Dir, "replica-1", "keeper.key"))
					return nil
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){
					"exits":     exits,
					"capture":   capture,
					"column":    column,
					"replace":   replace,
					"begins":    begins,
					"same-leaf": sameLeaf,
					"mailbox":   mailboxCommand(),
					"lose-ballots": func(ts *testscript.TestScript, _ bool, args []string) {
						ts.Check(loseBallots(t.Context(), network, args))
					},
					"back-up": func(ts *testscript.TestScript, _ bool, _ []string) {
						ts.Check(whileStopped(t.Context(), network, func(dir string) error { return clitest.CopyFolder(dir, dir+".copy") }))
					},
					"restore": func(ts *testscript.TestScript, _ bool, _ []string) {
						ts.Check(whileStopped(t.Context(), network, func(dir string) error { return clitest.CopyFolder(dir+".copy", dir) }))
					},
					"stop-ledger": func(*testscript.TestScript, bool, []string) {
						network.Ledgers[0].Stop()
					},
					"start-ledger": func(ts *testscript.TestScript, _ bool, _ []string) {
						ts.Check(network.Ledgers[0].Start())
					},
				},
			})
		})
	}
}

// whileStopped does something to every node's keys and data, and starts the network again.
func whileStopped(ctx context.Context, network *devnet.Network, do func(dir string) error) (err error) {
	network.Stop()
	for _, node := range network.Ledgers {
		err = errors.Join(err, do(node.KeysDir), do(node.DataDir), do(node.BoxDir))
	}
	for _, node := range slices.Concat(network.Operators, network.Gateways) {
		err = errors.Join(err, do(node.KeysDir))
	}
	return errors.Join(err, network.Start(ctx))
}

// lose-ballots wipes every box.
func loseBallots(ctx context.Context, network *devnet.Network, _ []string) (err error) {
	network.Stop()
	for _, replica := range network.Ledgers {
		err = errors.Join(err, os.RemoveAll(replica.BoxDir))
	}
	return errors.Join(err, network.Start(ctx))
}

// mailbox starts a mail server the first time, and after that lists what it has taken.
func mailboxCommand() func(*testscript.TestScript, bool, []string) {
	var box *mailbox.Mailbox
	return func(ts *testscript.TestScript, _ bool, _ []string) {
		if box == nil {
			var err error
			box, err = mailbox.Start(func(mailbox.Message) error { return nil })
			ts.Check(err)
			ts.Defer(func() { box.Close() })
			ts.Setenv("QUORUMGLASS_SMTP_PORT", strconv.Itoa(box.Port))
		}
		for _, m := range box.Messages() {
			fmt.Fprintln(ts.Stdout(), m.To, m.Subject, m.Link())
		}
	}
}

// same-leaf FILE FILE checks that two receipts differ at most in their checkpoints and paths.
func sameLeaf(ts *testscript.TestScript, _ bool, args []string) {
	a, b := new(api.Receipt), new(api.Receipt)
	ts.Check(api.FromJSON([]byte(ts.ReadFile(args[0])), a))
	ts.Check(api.FromJSON([]byte(ts.ReadFile(args[1])), b))
	if !proto.Equal(a.ByLeaf(), b.ByLeaf()) {
		ts.Fatalf("the receipts are of different leaves")
	}
}

// exits CODE COMMAND... runs a command that must end with a certain code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	var code int
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code = exit.ExitCode()
	} else {
		ts.Check(err)
	}
	if strconv.Itoa(code) != args[0] {
		ts.Fatalf("exit code %d, want %s", code, args[0])
	}
}

// begins FILE PREFIX checks that one file begins with the text of another.
func begins(ts *testscript.TestScript, _ bool, args []string) {
	if !strings.HasPrefix(ts.ReadFile(args[0]), ts.ReadFile(args[1])) {
		ts.Fatalf("%s does not begin with:\n%s", args[0], ts.ReadFile(args[1]))
	}
}

// capture NAME keeps the last line of the last command's output in a variable.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	lines := strings.Split(strings.TrimSpace(ts.ReadFile("stdout")), "\n")
	ts.Setenv(args[0], lines[len(lines)-1])
}

// column FILE NAME sets NAME0, NAME1... to a column of credentials. Voters with no name go by voter number.
// The others have theirs shuffled, and go by row, from the lowest number in the file.
func column(ts *testscript.TestScript, _ bool, args []string) {
	rows, err := csv.NewReader(strings.NewReader(ts.ReadFile(args[0]))).ReadAll()
	ts.Check(err)
	column, first := slices.Index(rows[0], args[1]), math.MaxInt
	for _, row := range rows[1:] {
		serial, _ := strconv.Atoi(row[0])
		first = min(first, serial)
	}
	for place, row := range rows[1:] {
		number := row[0]
		if row[1] != "" {
			number = strconv.Itoa(first + place)
		}
		ts.Setenv(args[1]+number, row[column])
	}
}

// replace FILE OLD NEW changes the first occurrence of some text.
func replace(ts *testscript.TestScript, _ bool, args []string) {
	text := ts.ReadFile(args[0])
	if !strings.Contains(text, args[1]) {
		ts.Fatalf("%s does not contain %q", args[0], args[1])
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(strings.Replace(text, args[1], args[2], 1)), 0o600))
}

func TestDemo(t *testing.T) {
	t.Parallel()
	temp := t.TempDir()
	// Some systems give outgoing connections every port from 16,000 up.
	port := 5000 + os.Getpid()%50*100
	demo := exec.CommandContext(t.Context(), devnettest.Binary(t), "demo", "--port", strconv.Itoa(port))
	demo.Env, demo.WaitDelay = append(os.Environ(), "TMPDIR="+temp), time.Second
	output, err := demo.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, want := range []string{"Voting", "killed member", "Complete", "equals the simulated voters' own count", "█", "The poll passes."} {
		if !strings.Contains(string(output), want) {
			t.Errorf("the output lacks %q:\n%s", want, output)
		}
	}
	if left, _ := os.ReadDir(temp); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}
