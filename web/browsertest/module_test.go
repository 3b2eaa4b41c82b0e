package browsertest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

func TestModuleInNode(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in Node")
	}
	t.Parallel()
	node := needNode(t)
	n := startNetworkOf(t, devnet.Config{Profile: "standard", Ledgers: 3, Gateways: 1, Stakes: devnet.EqualStakes(5)})
	closed := n.open(t, townMeeting(briefly))
	n.voteInTownMeeting(t, closed)
	open := n.open(t, townMeeting(time.Hour))
	n.awaitResult(t, closed)
	// The module's default key window is too short unless it follows the settings.
	settings := n.Genesis.Settings
	settings.MinWindowMs = (2 * time.Minute).Milliseconds()
	must(t, n.client.Amend(t.Context(), devnettest.FirstAmendment(t, n.Network, settings)))
	liar := newWire(t, n.gateway)
	liar.set("GetJob", tamperWithJob(func(r *api.GetJobResponse) { r.Key[0] ^= 1 }))
	laggard := newWire(t, n.gateway)
	laggard.set("GetJob", tamperWithJob(func(r *api.GetJobResponse) { r.Proof.Leaves = r.Proof.Leaves[:2] }))
	made, err := open.Make(n.pass(open, 3), []voting.Answer{{}, {1}, {0, 3}})
	must(t, err)
	setup, err := json.Marshal(map[string]any{
		"key":           n.treasuryFile(t),
		"goBallot":      made.Data,
		"goFingerprint": fmt.Sprintf("%x", voting.BallotDigest(made.Data)),
		"gateway":       n.gateway,
		"laggard":       laggard.address,
		"liar":          liar.address,
		"networkId":     fmt.Sprintf("%x", n.Genesis.ID()),
		"genesis":       string(n.Genesis.Marshal()),
		"passes":        []string{n.pass(open, 0).Text(), n.pass(open, 1).Text()},
		"closedPoll":    closed.Job.Id,
		"closedPass":    n.pass(closed, 0).Text(),
		"result":        n.cli(t, "results", fmt.Sprint(closed.Job.Id), "--json"),
	})
	must(t, err)

	// An app of its own, with the module installed under its package name.
	app := t.TempDir()
	must(t, os.CopyFS(app, os.DirFS("testdata")))
	must(t, os.CopyFS(filepath.Join(app, "node_modules", "quorumglass"), os.DirFS("../module")))
	pass := n.pass(open, 2)
	must(t, os.WriteFile(filepath.Join(app, "documented.mjs"), n.documentedExample(t, pass), 0o600))
	for _, script := range []string{"module.test.mjs", "documented.mjs"} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
		defer cancel()
		command := exec.CommandContext(ctx, node, script)
		command.Dir, command.Env = app, append(os.Environ(), "SETUP="+string(setup))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", script, err, output)
		}
	}
	n.counted(t, pass)
}

func (n *network) treasuryFile(t testing.TB) string {
	text, err := os.ReadFile(n.TreasuryPath)
	must(t, err)
	return string(text)
}

// documentedExample returns the JavaScript in docs/api.md, with what it leaves to the reader.
func (n *network) documentedExample(t *testing.T, pass client.Pass) []byte {
	guide, err := os.ReadFile("../../docs/api.md")
	must(t, err)
	var example []byte
	for _, block := range bytes.Split(guide, []byte("```js\n"))[1:] {
		code, _, _ := bytes.Cut(block, []byte("```"))
		example = append(example, code...)
	}
	const given = `const gateways = [%q], networkId = "%x", pass = %q, answers = [[], [1], [0, 3]], key = %q;`
	return append(fmt.Appendf(nil, given, n.gateway, n.Genesis.ID(), pass.Text(), n.treasuryFile(t)), example...)
}

func (w *world) moduleOnAnotherSite(t *testing.T) {
	pass := w.pass(w.openPoll, 10)
	example := w.documentedExample(t, pass)
	site := http.NewServeMux()
	site.Handle("/vendor/", http.StripPrefix("/vendor", http.FileServer(http.Dir("../module"))))
	site.HandleFunc("/{$}", func(out http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(out, `<!doctype html><main></main>
			<script type="importmap">{"imports": {"quorumglass": "/vendor/quorumglass.js", "quorumglass/organiser": "/vendor/organiser.js"}}</script>
			<script type="module">%s; document.querySelector("main").textContent = "Counted " + receipt.fingerprint</script>`, example)
	})
	server := httptest.NewServer(site)
	t.Cleanup(server.Close)
	page := w.browser.open(t, desktop, server.URL)
	page.await("main", "Counted")
	wantAll(t, page.text("main"), w.counted(t, pass))
}
