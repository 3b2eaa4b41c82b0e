package browsertest

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestTheModuleFindsAndCastsAMembersContests(t *testing.T) {
	inBrowser(t)
	node, n := needNode(t), startNetwork(t, "toy", 3, 2)
	u := n.unite(t, 2, 1).launch()
	var polls []uint64
	for _, poll := range u.polls {
		polls = append(polls, poll.Job.Id)
	}
	// Another roll has the presidents of two elections, and none of their other contests.
	twice := n.unite(t, 2, 0).launch(board, firstSeat, firstSeat+1)
	second, err := twice.request(twice.specs[president], &api.Details{Election: records.NewElection("By-election", "", twice.specs)})
	must(t, err)
	twice.awaitListed(second)
	idle := n.unite(t, 2, 0).move("Adjourn")
	shortened := n.unite(t, 2, 0).launch()
	must(t, organising.New(n.client).Cancel(t.Context(), n.Treasury, shortened.polls[board].Job.Id))
	setup, err := json.Marshal(map[string]any{
		"gateways": n.GatewayURLs(), "genesis": string(n.Genesis.Marshal()),
		"passes": map[string]string{"north": u.passOf(0, 0).Text(), "south": u.passOf(1, 1).Text()},
		"polls":  polls, "lookalike": u.move("Seat for Region 0").Job.Id,
		"twice": map[string]string{"pass": twice.passOf(0, 0).Text()}, "unlaunched": second.Job.Id,
		"shortened": shortened.passOf(0, 0).Text(),
		"idle":      organising.New(n.client).PassFor(n.Treasury, idle.Job, organising.Voter{Weight: 1}).Text(),
	})
	must(t, err)

	app := t.TempDir()
	must(t, os.CopyFS(app, os.DirFS("testdata")))
	must(t, os.CopyFS(filepath.Join(app, "node_modules", "quorumglass"), os.DirFS("../module")))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, node, "election.test.mjs")
	command.Dir, command.Env = app, append(os.Environ(), "SETUP="+string(setup))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
