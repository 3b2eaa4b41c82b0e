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
		reachOnly := func(replicas, boxes int, wantDealing, wantSlices bool) {
			t.Helper()
			unreached := slices.Concat(n.Replicas[replicas:], n.Boxes[boxes:])
			shun(n.Gateways[0], unreached)
			_, dealingErr := service.GetBlobs(n.Context(), &api.GetBlobsRequest{Job: job.Id, Hashes: [][]byte{job.Keyed.Dealings[0].Hash}})
			_, slicesErr := service.GetSlices(n.Context(), &api.GetSlicesRequest{Job: job.Id, Members: []uint32{1}})
			if (dealingErr == nil) != wantDealing || (slicesErr == nil) != wantSlices {
				t.Errorf("with %d replicas and %d boxes in reach, a dealing gave %v, and slices %v", replicas, boxes, dealingErr, slicesErr)
			}
			shun(n.Gateways[0], nil)
			time.Sleep(5 * time.Second)
		}
		reachOnly(0, 2, true, true)
		reachOnly(0, 1, true, false) // nothing proves a sum, so one box's word will not do
		reachOnly(3, 0, true, true)
	})
}

func shun(node *bubble.Node, others []*bubble.Node) {
	var hosts []*memnet.Host
	for _, other := range others {
		hosts = append(hosts, other.Host)
	}
	node.Host.Shun(hosts...)
}
