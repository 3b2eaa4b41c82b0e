package bubble_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func withLargeDealings(replicas int) bubble.Config {
	return bubble.Config{Replicas: replicas, Operators: 15, Genesis: func(g *genesis.Genesis) { g.Profile = "standard" }}
}

// withBoxesApart leaves only the replicas' own blobs on the links between them.
func withBoxesApart(config bubble.Config) bubble.Config {
	config.Shards = 1
	return config
}

// newDealing returns one of a new poll's. The replicas keep it only if the poll is locked.
func newDealing(n *bubble.Network, locked bool) (hash []byte, size int) {
	spec := n.Spec(time.Hour)
	if locked {
		spec.LockKey = must(bfv.GenerateOperatorSecret(bfv.Standard, n.Genesis.ID())).PublicFor(bfv.V3).Bytes()
	}
	hash = n.AwaitStage(n.Request(spec).ID, api.Stage_STAGE_VOTING).Keyed.Dealings[0].Hash
	return hash, len(must(n.Client.Blob(n.Context(), hash)))
}

// thinLink has so many bytes take some time between a node and the replicas.
func thinLink(n *bubble.Network, node *bubble.Node, size int, takes time.Duration) {
	var far []*memnet.Host
	for _, replica := range n.Replicas {
		if replica != node {
			far = append(far, replica.Host)
		}
	}
	node.Host.SetRate(size/int(takes.Seconds()), far...)
}

func relayDealing(t *testing.T, replicas int, takes time.Duration) {
	bubble.Run(t, withLargeDealings(replicas), func(t *testing.T, n *bubble.Network) {
		hash, size := newDealing(n, false)
		thinLink(n, n.Gateways[0], size, takes)
		if _, err := n.NewClient().Blob(n.Context(), hash); err != nil {
			t.Errorf("the dealing was not fetched: %v", err)
		}
	})
}

func TestAGatewayRelaysAReadOverAThinLink(t *testing.T) {
	t.Parallel()
	relayDealing(t, 1, 20*time.Second)
}

// All three are asked in the end, and share the link.
func TestAGatewayRelaysAProvedReadOverAThinLink(t *testing.T) {
	t.Parallel()
	relayDealing(t, 3, 9*time.Second)
}

func TestBugAClientLeavesAGatewayThatIsStillFetching(t *testing.T) {
	if bugtest.Open(t, `the dealing was not fetched: Unavailable: no gateway gave an answer`) {
		return
	}
	relayDealing(t, 1, 40*time.Second)
}

// missDealings has a replica miss a poll's dealings, and come back on a link that takes so long for each.
func missDealings(t *testing.T, n *bubble.Network, each time.Duration) (thin *bubble.Node, first []byte) {
	thin = n.Replicas[2]
	thin.Cut()
	time.Sleep(5 * time.Second)
	first, size := newDealing(n, true)
	time.Sleep(20 * time.Second)
	thin.Heal()
	time.Sleep(500 * time.Millisecond) // what was pushed into the cut arrives, and repair has not begun
	thinLink(n, thin, size, each)
	return thin, first
}

func TestAReplicaFetchesABlobOverAThinLink(t *testing.T) {
	t.Parallel()
	bubble.Run(t, withBoxesApart(withLargeDealings(3)), func(t *testing.T, n *bubble.Network) {
		thin, hash := missDealings(t, n, 12*time.Second)
		n.Await(func(context.Context) error { // until it has read the log
			began := time.Now()
			_, err := n.Ledger.GetBlobs(hedge.Pin(n.Context(), thin.Index), &api.GetBlobsRequest{Hashes: [][]byte{hash}})
			if took := time.Since(began); err != nil && took > 15*time.Second {
				t.Errorf("it gave up after %v: %v", took, err)
			}
			return err
		})
	})
}

func TestAReplicaOnAThinLinkRepairsEachBlobFromOnePeer(t *testing.T) {
	t.Parallel()
	bubble.Run(t, withBoxesApart(withLargeDealings(3)), func(t *testing.T, n *bubble.Network) {
		thin, hash := missDealings(t, n, 3*time.Second)
		time.Sleep(45 * time.Second)
		_, got := thin.Host.Carried()
		lacked := int(n.Spec(0).Threshold) * len(must(n.Client.Blob(n.Context(), hash)))
		if got < lacked || got > lacked*3/2 {
			t.Errorf("it was sent %d bytes, and lacked %d", got, lacked)
		}
	})
}

func TestAGatewayWhoseBeatsAreAnsweredLateKeepsThem(t *testing.T) {
	t.Parallel()
	metrics := prometheus.NewRegistry()
	lost := func() float64 {
		for _, family := range must(metrics.Gather()) {
			if family.GetName() == "quorumglass_gateway_beats_lost_total" {
				return family.Metric[0].GetCounter().GetValue()
			}
		}
		panic("lost beats are not counted")
	}
	config := bubble.Config{Replicas: 3, Gateway: func(_ *bubble.Node, c *gateway.Config) { c.Metrics = metrics }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(time.Minute))
		n.Gateways[0].Host.SetLag(600 * time.Millisecond)
		time.Sleep(10 * time.Second)
		before := lost()
		time.Sleep(10 * time.Second)
		// It has sent forty or more, of which the ledger refuses any that a later one overtook.
		if _, err := p.Vote(0, voting.Answer{1}); err != nil || lost() > before+10 {
			t.Errorf("%v beats were lost, and the vote ended with %v", lost()-before, err)
		}
	})
}

// dealOverThinLink has one member deal, once thin has been given a dealing's size.
func dealOverThinLink(t *testing.T, config bubble.Config, locked bool, thin func(n *bubble.Network, size int)) {
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		_, size := newDealing(n, locked)
		time.Sleep(5 * time.Second)
		for _, node := range n.Operators[1:] {
			node.Kill()
		}
		thin(n, size)
		spec := n.Spec(time.Hour)
		spec.KeygenWindowMs, spec.LockKey = (10 * time.Minute).Milliseconds(), organising.AskForLock(locked)
		id := must(organising.New(n.Client).Request(n.Context(), n.Treasury, spec))
		n.Await(func(ctx context.Context) error {
			job, err := n.Client.Job(ctx, id)
			if len(job.GetDealings()) == 0 {
				return errors.Join(errors.New("the ledger has taken no dealing"), err)
			}
			return nil
		})
	})
}

func betweenReplicas(takes time.Duration) func(*bubble.Network, int) {
	return func(n *bubble.Network, size int) { thinLink(n, n.Replicas[0], size, takes) }
}

func TestAReplicaSendsADealingOverAThinLink(t *testing.T) {
	t.Parallel()
	dealOverThinLink(t, withLargeDealings(2), false, betweenReplicas(6*time.Second))
}

func TestABoxKeepsToADealingThatItIsStillSending(t *testing.T) {
	t.Parallel()
	dealOverThinLink(t, withBoxesApart(withLargeDealings(2)), false, func(n *bubble.Network, size int) {
		n.Boxes[0].Host.SetRate(size/80, n.Boxes[1].Host)
	})
}

// The replicas keep such a dealing. It takes longer to reach them than its boxes' words are good for.
func TestALockedPollsDealingCrossesAThinLinkToTheReplicas(t *testing.T) {
	t.Parallel()
	const takes = 20 * time.Second
	fromBoxes := func(n *bubble.Network, size int) {
		for _, box := range n.Boxes {
			thinLink(n, box, size, takes)
		}
	}
	for name, thin := range map[string]func(*bubble.Network, int){"from the boxes": fromBoxes, "between them": betweenReplicas(takes)} {
		t.Run(name, func(t *testing.T) { dealOverThinLink(t, withBoxesApart(withLargeDealings(2)), true, thin) })
	}
}

// The link has 50 kbit/s, which the ledger's own messages share with the dealing.
func TestBugADealingOnAVeryThinLinkCostsTheLedgerItsLeader(t *testing.T) {
	if bugtest.Open(t, `the ledger has taken no dealing`) {
		return
	}
	dealOverThinLink(t, withLargeDealings(2), false, betweenReplicas(80*time.Second))
}
