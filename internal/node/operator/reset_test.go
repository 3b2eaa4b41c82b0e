package operator_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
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
	binary, dir := devnettest.Binary(t), t.TempDir()
	n := start(t, devnet.Config{Binary: binary, Ledgers: 3}, 2)
	gateway, source := n.Gateways[0], n.Ledgers[0]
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
	reset := func(node *devnet.Node, args ...string) {
		cmd := exec.Command(binary, append([]string{"ledger", "reset", "--genesis", n.GenesisPath, "--keys", node.KeysDir, "--data", node.DataDir}, args...)...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("reset %v: %v\n%s", args, err, out)
		}
	}

	old := filepath.Join(dir, "old")
	n.restart(func(*devnet.Node) { n.check(os.CopyFS(old, os.DirFS(source.DataDir))) }, source)
	lost := request("Lunch?", "soup", "salad")
	_, err := vote(lost, 0)
	n.check(err)

	plan := []string{"plan", "plan.json"}
	for _, node := range n.Operators {
		node.Stop() // which saves the head of its log
	}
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
		reset(node, "apply", "plan.json", "--accept-loss")
	}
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
