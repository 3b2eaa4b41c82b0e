package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func TestModuleInNode(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in Node")
	}
	node := needNode(t)
	t.Parallel()
	n := startNetwork(t, "standard", 5)
	closed := n.open(t, townMeeting(briefly))
	n.voteInTownMeeting(t, closed)
	open := n.open(t, townMeeting(time.Hour))
	n.awaitResult(t, closed)
	liar := newWire(t, n.gateway)
	liar.set("GetJob", tamperWithJob(func(r *api.GetJobResponse) { r.Key[0] ^= 1 }))
	liar.set("Cast", func(func() []byte) []byte { return []byte("{}") })
	setup, err := json.Marshal(map[string]any{
		"gateway":    n.gateway,
		"liar":       liar.url,
		"networkId":  fmt.Sprintf("%x", n.Genesis.ID()),
		"genesis":    string(n.Genesis.Marshal()),
		"passes":     []string{n.pass(open, 0).Text(), n.pass(open, 1).Text()},
		"closedPoll": closed.Job.Id,
		"closedPass": n.pass(closed, 0).Text(),
		"result":     n.cli(t, "results", fmt.Sprint(closed.Job.Id), "--json"),
	})
	must(t, err)

	// An app of its own, with the module installed under its package name.
	app := t.TempDir()
	must(t, os.CopyFS(app, os.DirFS("testdata")))
	must(t, os.CopyFS(filepath.Join(app, "node_modules", "quorumglass"), os.DirFS("../module")))
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	command := exec.CommandContext(ctx, node, "module.test.mjs")
	command.Dir, command.Env = app, append(os.Environ(), "SETUP="+string(setup))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
