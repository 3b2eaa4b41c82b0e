package operator_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// Every member and gateway is sound, and so are the leader and one follower, which make a quorum.
// Each operator has a replica of its own, at random. The poll needs all ten, so that one is likely to have the hung one.
func TestAPollCompletesWhileOneFollowersDiskHangs(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	const members, window = 10, 10 * time.Second // the least window that a network allows by default
	n := &network{t: t, ctx: t.Context(), Network: devnettest.Start(t, devnet.Config{
		Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(members),
		Flags: func(node *devnet.Node) []string {
			if node.Kind == devnet.Ledger {
				return []string{"--scrub-rest", "1s"}
			}
			return nil
		},
	})}
	c, err := client.New(client.Config{Genesis: n.Genesis, Gateways: n.GatewayURLs()})
	n.check(err)
	n.client, n.ledger = c, ledgerclient.New(n.Genesis, ledgerclient.Options{})
	t.Cleanup(n.client.Close)
	t.Cleanup(n.ledger.Close)

	status, err := n.ledger.Status(n.ctx)
	n.check(err)
	leader := int(status.Leader) - 1
	devnettest.HangWrites(t, n.Ledgers[(leader+1)%3])
	time.Sleep(7 * time.Second)

	p := n.open(members, members, 26*time.Second, window)
	p.vote(1, 2)
	n.ctx = hedge.Pin(n.ctx, leader)
	n.eventually("the poll ended", func() bool { return p.job().Stage.Final() })
	job := p.job()
	t.Logf("the key took %d ms, and the poll was sealed %d ms after its close, and ended %d ms after it",
		job.Keyed.TimeMs-job.Drawn.TimeMs, job.GetClosed().GetTimeMs()-job.Spec().ClosesMs, job.Final.TimeMs-job.Spec().ClosesMs)
	if job.Stage != api.Stage_STAGE_COMPLETE {
		t.Fatalf("the poll failed as %s, and blames members %v", job.Final.Failure.Name(), job.Final.Absent)
	}
}
