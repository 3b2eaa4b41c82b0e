package browsertest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

func TestEverybodyIsToldThatWeightsMayShowVotes(t *testing.T) {
	t.Parallel()
	browser, n := startBrowser(t), startNetwork(t, "toy", 5, 2)
	weighted, equal := townMeeting(time.Hour), townMeeting(time.Hour)
	equal.MaxWeight = uint64(equal.MaxVoters)
	weightedPoll, equalPoll := n.open(t, weighted), n.open(t, equal)
	for pass, isTold := range map[string]bool{
		n.pass(weightedPoll, 0).Text(): true,
		n.pass(equalPoll, 0).Text():    false,
		organising.New(n.client).Issue(n.Treasury, equalPoll.Job.Id, 1, 2).Text(): true,
	} {
		page := browser.open(t, phone, n.gateway+"/vote#"+pass)
		page.awaitScreen("questions")
		if said := page.text("main"); strings.Contains(said, "The result may show how you voted") != isTold {
			t.Errorf("the warning should be %t in %q", isTold, said)
		}
	}

	o := &office{browser: browser, network: n, dir: t.TempDir(), tab: &tab{t: t}}
	o.startConsole()
	o.join()
	o.click("#new-poll", "#tab-import")
	file := filepath.Join(t.TempDir(), "owners.csv")
	must(t, os.WriteFile(file, []byte("Name,Shares,Group\nAnn,100,North\nBob,5,#N/A\nCy,7,North.\n"), 0o600))
	o.upload("file", file)
	o.await("#import", `Cell C3 has the error "#N/A"`)
	o.await("#import", `"Shares", has numbers that may be weights`)
	o.inspect("console-doubts")
	o.fill("cell-3-3", "South")
	o.await("#import", "no row needs mending")
	o.fill("column-weight", "2")
	o.await("#import", "the totals may show how somebody voted")
	o.inspect("console-weights")
	if said := o.text("#import"); strings.Contains(said, "Next: launch") || strings.Contains(said, "may be weights") {
		t.Errorf("with the weights chosen and not accepted, the page says %q", said)
	}
	o.click("#poll-votes_may_show")
	o.await("#import", "Next: launch")
}
