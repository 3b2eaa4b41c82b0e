package moduletest

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// noteSources makes "go test" run these tests again when the JavaScript changes.
var noteSources = sync.OnceFunc(func() {
	for _, folder := range []string{".", "../module", "../verifier", "../../internal/crypto/ballot/testdata", "../../internal/net/casting/testdata"} {
		filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			os.Stat(path)
			return err
		})
	}
})

func node(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	noteSources()
	return exec.CommandContext(t.Context(), bugtest.Tool(t, "node"), args...)
}

type object = map[string]any

type answer[T any] struct {
	Value T
	Error string
}

// ask runs a method of answer.js on each case.
func ask[T, Case any](t *testing.T, method string, cases []Case) (answers []answer[T]) {
	t.Helper()
	command := node(t, "answer.js", method)
	command.Stdin, command.Stderr = bytes.NewReader(must(json.Marshal(cases))), t.Output()
	if err := json.Unmarshal(must(command.Output()), &answers); err != nil || len(answers) != len(cases) {
		t.Fatalf("%d answers to %d cases: %v", len(answers), len(cases), err)
	}
	return answers
}

func asJSON(message proto.Message) json.RawMessage { return must(api.ToJSON(message, "")) }

func TestVectors(t *testing.T) { runTests(t, "vectors.test.js") }

func TestGatewaysThatHangOrLie(t *testing.T) { runTests(t, "gateways.test.js") }

func TestAStubPassesTheCallsThatAwaitTheLedger(t *testing.T) { runTests(t, "connections.test.js") }

func TestALiarCannotSizeACommittee(t *testing.T) { runTests(t, "committee.test.js") }

func TestAReceiverCanSlowTheCallsAndStopThem(t *testing.T) { runTests(t, "callback.test.js") }

func TestScalesAreCheckedAsInGo(t *testing.T) { runTests(t, "scales.test.js") }

func TestASlowLinkCostsOnlyTime(t *testing.T) { runTests(t, "slow.test.js") }

func runTests(t *testing.T, file string) {
	t.Parallel()
	if output, err := node(t, "--test", file).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
