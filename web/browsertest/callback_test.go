package browsertest

import (
	"fmt"
	"net/http"
	"os/exec"
	"sync"
	"testing"
	"time"

	public "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/callbacktest"
	"github.com/quorumglass/quorumglass/internal/net/callback"
)

func (n *network) ending(poll uint64, outcome string) callback.Ending {
	return callback.Ending{Network: fmt.Sprintf("%x", n.Genesis.ID()), Poll: poll, Outcome: outcome}
}

func TestTheConsoleCallsBackThroughACrash(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	receiver := callbacktest.Start(t)
	o.launchAsItIs()
	poll := o.hash()
	o.visit("#/settings")
	o.fill("callback-url", receiver.URL)
	o.click("#save-callback")
	o.await("#callback-secret", "whsec_")
	receiver.Secret = o.text("#callback-secret")
	o.inspectAtBothWidths("console-callback")
	o.visit(poll)
	o.click("#cancel", "#confirm")
	receiver.Await(o.ending(1, "Cancelled"))(http.StatusBadGateway)
	o.await("main", "answered the callback with status 502")
	receiver.Await(o.ending(1, "Cancelled"))
	o.kill()
	o.startConsole()
	receiver.Await(o.ending(1, "Cancelled"))(http.StatusOK)
}

func TestTheCommandAndBothLibrariesCallBackAlike(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "toy", 5, 1)
	node, key := needNode(t), n.treasuryFile(t)
	senders := []func(poll uint64, to string) error{
		func(poll uint64, to string) error {
			return exec.CommandContext(t.Context(), n.binary, "poll", "notify", fmt.Sprint(poll), "--callback", to, "--callback-secret", callbacktest.Secret,
				"--genesis", n.GenesisPath, "--gateway", n.gateway).Run()
		},
		func(poll uint64, to string) error {
			network, err := public.Connect(n.GenesisPath, n.gateway)
			if err != nil {
				return err
			}
			defer network.Close()
			return network.Notify(t.Context(), poll, to, callbacktest.Secret)
		},
		func(poll uint64, to string) error {
			script := exec.CommandContext(t.Context(), node, "--input-type=module", "--eval", fmt.Sprintf(`import { connectOrganiser } from "../module/organiser.js";
				const organiser = await connectOrganiser({ gateways: [%q], networkId: "%x", key: %q });
				await organiser.notify(%d, { url: %q, secret: %q });`, n.gateway, n.Genesis.ID(), key, poll, to, callbacktest.Secret))
			script.Stderr = t.Output()
			return script.Run()
		},
	}
	for end, outcome := range map[string]string{"close": "Complete", "cancel": "Cancelled"} {
		spec := townMeeting(time.Hour)
		spec.EarliestCloseMs = time.Now().UnixMilli()
		poll := n.open(t, spec)
		var receivers []*callbacktest.Receiver
		var sending sync.WaitGroup
		for i, send := range senders {
			receiver := callbacktest.Start(t)
			receivers = append(receivers, receiver)
			sending.Go(func() {
				if err := send(poll.Job.Id, receiver.URL); err != nil && t.Context().Err() == nil {
					t.Errorf("sender %d: %v", i, err)
				}
			})
		}
		if outcome == "Complete" {
			n.voteInTownMeeting(t, poll)
		}
		for _, receiver := range receivers {
			receiver.WantNone(time.Second / 2)
		}
		n.cli(t, "poll", end, fmt.Sprint(poll.Job.Id), "--key", n.TreasuryPath)
		for _, status := range []int{callbacktest.Lost, http.StatusTemporaryRedirect, http.StatusNoContent} {
			for _, receiver := range receivers {
				receiver.Await(n.ending(poll.Job.Id, outcome))(status)
			}
		}
		sending.Wait()
	}
}
