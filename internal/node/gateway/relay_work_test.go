package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestWorkIsReadAtTheBoxesOrElseAtTheReplicas(t *testing.T) {
	config := bubble.Config{Replicas: 3, Shards: 1, Genesis: func(g *genesis.Genesis) { g.Edition = genesis.FifthEdition }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(10 * time.Second))
		if _, err := poll.Vote(0, voting.Answer{1}); err != nil {
			t.Fatal(err)
		}
		job, service := poll.Result().Job, n.Client.Peers()[0].Ledger
		// Nothing proves a sum, so one box's word for slices will not do.
		for _, reach := range []struct{ replicas, boxes int }{{0, 2}, {0, 1}, {3, 0}} {
			shun(n.Gateways[0], slices.Concat(n.Replicas[reach.replicas:], n.Boxes[reach.boxes:]))
			enough := reach.boxes != 1
			if _, err := service.GetSlices(n.Context(), &api.GetSlicesRequest{Job: job.Id, Members: []uint32{1}}); (err == nil) != enough {
				t.Errorf("with %+v in reach, slices gave %v", reach, err)
			}
			if enough {
				if _, err := service.GetBlobs(n.Context(), &api.GetBlobsRequest{Job: job.Id, Hashes: [][]byte{job.Final.Shares[0].ProofHash}}); err != nil {
					t.Errorf("with %+v in reach, a proof gave %v", reach, err)
				}
			}
			shun(n.Gateways[0], nil)
			time.Sleep(5 * time.Second)
		}
	})
}

func shun(node *bubble.Node, others []*bubble.Node) {
	var hosts []*memnet.Host
	for _, other := range others {
		hosts = append(hosts, other.Host)
	}
	node.Host.Shun(hosts...)
}
