package operator_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The keepers follow the runbook's reset, from a copy that lacks the last poll. They do not
// restart the gateways. A gateway that stops by itself is started, as its unit would.
func TestBugAGatewayServesNewPollsAfterAResetThatLostSome(t *testing.T) {
	resetWithLoss(t, func(n *network) { n.restart(func(*devnet.Node) {}, n.Ledgers...) })
}

// Two shorter logs of three may be a liar's and one that it keeps behind, so these two must say that they were reset.
func TestAResetThatLeavesABareMajorityStopsThoseWhoSawTheLostLog(t *testing.T) {
	resetWithLoss(t, func(n *network) {
		n.Gateways[0].Signal(syscall.SIGSTOP)
		n.restart(func(*devnet.Node) {}, n.Ledgers...)
		for i := range n.Ledgers {
			n.eventually("a replica opened", func() bool {
				status, _ := n.ledger.GetStatus(hedge.Pin(n.ctx, i), new(api.GetStatusRequest))
				return status.GetOpen()
			})
		}
		n.Ledgers[2].Kill()
		n.Gateways[0].Signal(syscall.SIGCONT)
		n.check(n.Operators[0].Start())
		n.expectExit(n.Operators[0], "contradicts")
	})
}

// resetWithLoss resets three replicas to an old copy, and has them started.
func resetWithLoss(t *testing.T, startLedgers func(*network)) {
	n := start(t, devnet.Config{Ledgers: 3}, 2)
	gateway := n.Gateways[0]
	gateway.ExpectCrash()
	// Everybody has a new client, so that nothing is remembered on their side.
	fresh := func() *client.Client {
		c, err := client.New(client.Config{Genesis: n.Genesis, Gateways: n.GatewayURLs()})
		n.check(err)
		t.Cleanup(c.Close)
		return c
	}
	request := func(title string, options ...string) uint64 {
		id, err := fresh().Request(n.ctx, n.Treasury, &api.JobSpec{
			Title: title, Questions: []*api.Question{{Text: title, Options: options, Min: 1, Max: 1}},
			Committee: 2, Threshold: 2, Registrar: keyfile.Public(n.Treasury), MaxVoters: 9, MaxWeight: 9, MinBallots: 1, Fee: 100,
			ClosesMs: time.Now().Add(time.Hour).UnixMilli(), KeygenWindowMs: 60_000, DecryptWindowMs: 60_000,
		})
		n.check(err)
		n.eventually("the poll opened", func() bool {
			response, err := n.ledger.GetJob(n.ctx, &api.GetJobRequest{Id: id})
			return err == nil && response.Job.Stage == api.Stage_STAGE_VOTING
		})
		return id
	}
	vote := func(id uint64, serial uint32) (title string, err error) {
		ctx, cancel := context.WithTimeout(n.ctx, 20*time.Second)
		defer cancel()
		c := fresh()
		poll, err := c.Open(ctx, id)
		if err != nil {
			return "", err
		}
		made, err := poll.Make(c.Issue(n.Treasury, id, serial, 1), []client.Answer{{1}})
		if err == nil {
			_, err = c.Cast(ctx, made.Data)
		}
		return poll.Job.Spec().GetTitle(), err
	}

	old := n.copyLedger()
	lost := request("Lunch?", "soup", "salad")
	_, err := vote(lost, 0)
	n.check(err)

	for _, node := range n.Operators {
		node.Stop() // which saves the head of its log
	}
	n.resetTo(old)
	startLedgers(n)
	// The copy has no open poll, so the operators may forget the lost log at once.
	n.restart(func(node *devnet.Node) { n.check(os.RemoveAll(filepath.Join(node.KeysDir, "log-head"))) }, n.Operators...)
	n.check(n.AwaitLedger(n.ctx, 2))
	n.eventually("the gateway stopped", func() bool { return gateway.Pid() == 0 })
	gateway.TakeCrash()
	n.check(gateway.Start())

	id := request("Strike?", "no", "yes")
	if title, err := vote(id, 1); title != "Strike?" || err != nil {
		t.Errorf("a voter in the new poll %d, \"Strike?\", was shown %q, and casting ended with: %v", id, title, err)
	}
}

// The next change would have the lost one's number, and they would never follow it.
func TestThoseWhoFollowedAChangeOfSettingsStopIfAResetLosesIt(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: []string{"--away-after=15s"}}, 1)
	operator, gateway := n.Operators[0], n.Gateways[0]
	operator.ExpectCrash()
	gateway.ExpectCrash()
	old := n.copyLedger()
	n.check(n.AwaitLedger(n.ctx, 1))
	settings := n.Genesis.Settings
	settings.SeatFee++
	n.check(n.client.Amend(n.ctx, devnettest.FirstAmendment(t, n.Network, settings)))
	n.eventually("both followed the change", func() bool {
		return n.logged(operator, "settings have changed") && n.logged(gateway, "settings have changed")
	})
	n.resetTo(old)
	n.restart(func(*devnet.Node) {}, n.Ledgers...)
	n.expectExit(operator, "contradicts")
	n.expectExit(gateway, "has lost events")
}

// copyLedger returns a copy of the first replica's data folder.
func (n *network) copyLedger() string {
	old := filepath.Join(n.t.TempDir(), "old")
	n.restart(func(source *devnet.Node) { n.check(os.CopyFS(old, os.DirFS(source.DataDir))) }, n.Ledgers[0])
	return old
}

// resetTo loses every replica's data, and resets them to a copy. It does not start them.
func (n *network) resetTo(old string) {
	binary, dir, source := devnettest.Binary(n.t), n.t.TempDir(), n.Ledgers[0]
	reset := func(node *devnet.Node, args ...string) {
		cmd := exec.Command(binary, append([]string{"ledger", "reset", "--genesis", n.GenesisPath, "--keys", node.KeysDir, "--data", node.DataDir}, args...)...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			n.t.Fatalf("reset %v: %v\n%s", args, err, out)
		}
	}
	plan := []string{"plan", "plan.json"}
	for i, node := range n.Ledgers {
		node.Kill()
		n.wipe(node)
		plan = append(plan, fmt.Sprintf("floor-%d.json", i+1))
	}
	n.check(os.Rename(old, source.DataDir))
	for i, node := range n.Ledgers {
		reset(node, "floor", plan[2+i])
	}
	reset(source, plan...)
	for _, node := range n.Ledgers {
		key := filepath.Join(node.KeysDir, "..", "keeper.key")
		n.check(exec.Command(binary, "ledger", "reset", "sign", filepath.Join(dir, "plan.json"), "--genesis", n.GenesisPath, "--key", key).Run())
	}
	for _, node := range n.Ledgers {
		reset(node, "apply", "plan.json", "--accept-loss")
	}
}

func TestWhatAResetLostIsErasedAndNothingElse(t *testing.T) {
	n := start(t, devnet.Config{}, 2, "--epoch", "1s")
	outlast := func() *testPoll {
		p := n.open(2, 2, time.Hour, patience)
		for i, member := range p.members {
			pinned := p.job().Drawn.Committee[i].Key.Epoch
			n.eventually("the poll outlasted its epoch", func() bool { return n.ring(member).Epochs()[0] > pinned })
		}
		return p
	}
	kept := outlast()
	// A rotation that was sent twice across the copy would be refused, and the reset would wait for it to expire.
	var old string
	n.restart(func(*devnet.Node) {
		n.restart(func(*devnet.Node) { old = n.copyLedger() }, n.Operators[1])
	}, n.Operators[0])
	outlast()
	registered := map[*devnet.Node]uint64{}
	for _, node := range n.Operators {
		node.Stop()
		registered[node] = n.record(node).Key.Epoch
		// It had made its next key, and that is the one that it will offer.
		ring := n.ring(node)
		_, err := ring.Generate(bfv.V2, ring.Latest()+1, time.Now())
		n.check(err)
		n.check(os.RemoveAll(filepath.Join(node.KeysDir, "log-head")))
	}
	n.Gateways[0].Kill()
	n.resetTo(old)
	n.restart(func(*devnet.Node) {}, slices.Concat(n.Ledgers, n.Operators)...)

	for node, epoch := range registered {
		n.eventually("the lost epoch and the lost poll were erased", func() bool {
			ring := n.ring(node)
			return ring.Key(epoch) == nil && len(ring.Polls()) < 2
		})
		if polls := n.ring(node).Polls(); !slices.Equal(polls, []uint64{kept.id}) {
			t.Fatalf("poll %d is still open, and a member keeps the secrets of %v", kept.id, polls)
		}
	}
}

// An amnesiac knows of no poll, and may say that it has been reset.
type amnesiac struct {
	relay
	wasReset func() bool
}

func (a amnesiac) GetJob(context.Context, *api.GetJobRequest) (*api.GetJobResponse, error) {
	return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "there is no such job")
}

func (a amnesiac) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	return a.relay.WatchJobs(ctx, &api.WatchJobsRequest{Ids: []uint64{99}, KeepaliveMs: request.KeepaliveMs}, out)
}

func (a amnesiac) GetCheckpoint(ctx context.Context, request *api.GetCheckpointRequest) (*api.GetCheckpointResponse, error) {
	response, err := a.relay.GetCheckpoint(ctx, request)
	if err == nil && request.ResetWithinMs > 0 {
		response.WasReset = a.wasReset()
	}
	return response, err
}

func TestAPollIsLostOnlyIfQReplicasHaveBeenReset(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 3}, 2, "--epoch", "1s")
	p := n.open(2, 2, time.Hour, patience)
	member, pinned := p.members[0], p.job().Drawn.Committee[0].Key.Epoch
	// The poll's file is listed before it is whole.
	n.eventually("the poll outlasted its epoch", func() bool { return n.ring(member).Epochs()[0] > pinned })
	var liar firstAsked
	var asked atomic.Int32
	var all atomic.Bool
	n.serveAll(func(number int32, truth relay) apiconnect.LedgerServiceHandler {
		return amnesiac{truth, func() bool {
			asked.Add(1)
			return liar.is(number) || all.Load()
		}}
	})
	*n.flags = append(*n.flags, "--epoch", "1s")
	n.restart(func(*devnet.Node) {}, member)
	gone := func() bool { return len(n.ring(member).Polls()) == 0 }
	n.eventually("the replicas had been asked many times", func() bool { return asked.Load() > 16 || gone() })
	if gone() {
		t.Fatal("the secret was erased on one replica's word")
	}
	all.Store(true)
	n.eventually("the secret was erased on the word of all", gone)
}
