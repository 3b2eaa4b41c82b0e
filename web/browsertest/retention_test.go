package browsertest

import (
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

func TestTheExplorerAndTheConsoleSayWhenTheProofsHaveOutlivedTheRetention(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in a browser")
	}
	t.Parallel()
	browser := startBrowser(t)
	n := &network{binary: devnettest.Binary(t)}
	n.Network = devnettest.Start(t, devnet.Config{Binary: n.binary, Gateways: 1, Stakes: devnet.EqualStakes(5), Retention: 5 * time.Second})
	var err error
	n.client, err = client.New(client.Config{Genesis: n.Genesis, Gateways: n.GatewayURLs()})
	must(t, err)
	defer n.client.Close()
	o := &office{browser: browser, network: n, dir: t.TempDir(), tab: &tab{t: t}}
	id, poll := o.launchAndShut()
	for giveUp := time.Now().Add(briefly + 5*time.Minute); ; time.Sleep(time.Second) {
		result, err := observing.New(n.client).Result(t.Context(), poll.Job.Id)
		if err == nil && result.Unproved {
			break
		}
		if time.Now().After(giveUp) {
			t.Fatalf("the proofs have not gone: %v", err)
		}
	}
	page := browser.open(t, desktop, fmt.Sprintf("%s/polls/%d", n.GatewayURLs()[0], poll.Job.Id))
	page.click("#verify")
	page.await("#verdict", "no longer keeps")

	o.startConsole()
	o.visit("#/poll/" + id + "/result")
	o.await("main .notice.warn", "These figures come without proofs")
	if text := o.text("main"); strings.Contains(text, "Proofs show") || !strings.Contains(text, "1 of 2 voted") {
		t.Errorf("the console says: %s", text)
	}
}

func TestTheExplorerAndTheConsoleSayWhenTheBoxesAreDown(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in a browser")
	}
	t.Parallel()
	browser, n := startBrowser(t), startNetworkOf(t, devnet.Config{Gateways: 1, Shards: 1, Stakes: devnet.EqualStakes(5)})
	o := &office{browser: browser, network: n, dir: t.TempDir(), tab: &tab{t: t}}
	id, poll := o.launchAndShut()
	n.awaitResult(t, poll)
	n.Boxes[0].Kill()

	page := browser.newDevice(t, n.gateway).open(desktop, fmt.Sprint("/results/", poll.Job.Id))
	page.click("#verify")
	o.startConsole()
	o.visit("#/poll/" + id + "/result")
	page.await("#verdict", "The ballot boxes that keep their proofs are down")
	o.await("main", "the keepers' ballot boxes of shard 0 have its proofs")

	must(t, n.Boxes[0].Start())
	o.await("main", "1 of 2 voted")
	page.click("#verify")
	page.await("#verdict .good", "")
}

// launchAndShut leaves a brief poll with one ballot in the folder of a console that does not run.
func (o *office) launchAndShut() (id string, poll *voting.Poll) {
	t, ctx := o.t, o.t.Context()
	keeper := vault.Keeper{PreferPassphrase: true, Passphrase: func(bool) (string, error) { return o.passphrase(), nil }}
	desk, err := organiser.Open(organiser.Config{Path: filepath.Join(o.dir, "console.sqlite"), Keys: keeper.Key})
	must(t, err)
	defer desk.Close()
	must(t, desk.Join(ctx, o.GatewayURLs()[0], fmt.Sprintf("%x", o.Genesis.ID())))
	joined, err := desk.Network()
	must(t, err)
	account, err := hex.DecodeString(joined.Account)
	must(t, err)
	must(t, o.client.Transfer(ctx, o.Treasury, account, 100_000))
	id, err = desk.NewDraft(plan.Poll{Closes: briefly.String(), Committee: 3, MinBallots: 1, Questions: []plan.Question{{Text: "Which?", Options: plan.Options("a", "b")}}})
	must(t, err)
	must(t, desk.Import(id, "list.txt", []byte("ann@example.org\nbob@example.org\n")))
	must(t, desk.Launch(ctx, id, 100_000))
	poll, err = voting.New(o.client).Open(ctx, 1)
	must(t, err)
	for desk.Refresh(ctx, id) == nil {
		if link, err := desk.Link(id, 0); err == nil {
			o.castWith(poll, link, []voting.Answer{{0}})
			return id, poll
		} else if errors.Is(err, store.ErrClosed) {
			break
		}
	}
	t.Fatal("the console gave no link")
	return "", nil
}
