package elections

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// node runs testdata/organiser.js, and sends it each request as a line.
type node struct {
	t    *testing.T
	args []string

	process *exec.Cmd
	input   io.Writer
	output  *json.Decoder
}

func newNodeProgram(t *testing.T, s stage, gateways []string) front {
	filepath.WalkDir("../../../web/module", func(path string, _ fs.DirEntry, err error) error {
		os.Stat(path) // so that "go test" runs this again when the JavaScript changes
		return err
	})
	dir := t.TempDir()
	keyPath := filepath.Join(dir, "organiser.key")
	n := &node{t: t, args: append([]string{bugtest.Tool(t, "node"), "testdata/organiser.js", s.genesisPath, keyPath}, gateways...)}
	t.Cleanup(n.stop)
	return &program{library: n, key: keyfile.Public(must(keyfile.Generate(keyPath))), made: request{File: filepath.Join(dir, "launch")}}
}

func (n *node) stop() {
	if n.process != nil {
		n.process.Process.Kill()
		n.process.Wait()
	}
	n.process = nil
}

// call kills a launch if ctx ends. Any other call is aborted, since the program must save its write.
func (n *node) call(ctx context.Context, r request) (reply, error) {
	if n.process == nil {
		n.process = exec.Command(n.args[0], n.args[1:]...)
		n.process.Stderr = n.t.Output()
		n.input, n.output = must(n.process.StdinPipe()), json.NewDecoder(must(n.process.StdoutPipe()))
		check(n.process.Start())
	}
	process, input := n.process.Process, n.input
	check(json.NewEncoder(input).Encode(r))
	defer context.AfterFunc(ctx, func() {
		if r.Call == "createElection" {
			process.Kill()
		} else {
			json.NewEncoder(input).Encode(request{Call: "abort"})
		}
	})()
	var answer struct {
		reply
		Written      []resultJSON
		Error, Write string
	}
	err := n.output.Decode(&answer)
	if ctx.Err() != nil { // so that no late kill or abort reaches the next call
		n.stop()
	}
	switch answer.Results = byTitle(answer.Written); {
	case answer.Write != "":
		err = unsettled{errors.New(answer.Error), answer.Write}
	case answer.Error != "":
		err = errors.New(answer.Error)
	}
	return answer.reply, err
}
