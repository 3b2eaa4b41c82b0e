package box_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestABoxCatchesUpOverAThinLink(t *testing.T) {
	t.Parallel()
	const voters, needs = 200, 40 * time.Second
	config := bubble.Config{Replicas: 5, Shards: 1, Genesis: func(g *genesis.Genesis) { g.Signers, g.Profile = 5, "standard" }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(10 * time.Second)
		spec.MaxVoters, spec.MaxWeight = voters, voters
		p, box := n.Request(spec), n.Boxes[0]
		var voting sync.WaitGroup
		for serial := range uint32(voters) {
			voting.Go(func() { must(p.Vote(serial, client.Answer{1})) })
		}
		voting.Wait()
		needed := voters * len(must(p.Make(n.Client.Issue(n.Treasury, p.ID, 0, 1), []client.Answer{{1}})).Data)
		p.Result()

		box.Wipe()
		var far []*memnet.Host
		for _, node := range n.Nodes() {
			far = append(far, node.Host)
		}
		box.Host.SetRate(needed/int(needs.Seconds()), far...)
		box.Start()
		shard := newGateway(t, n.Genesis, transport.Dialer{Network: n.Net.NewHost().Dial}).shard(0)
		n.Await(func(ctx context.Context) error {
			time.Sleep(time.Second)
			if status, _ := shard.Status(ctx, 1); !status.GetLevel() {
				return errors.New("the box is not level")
			}
			return nil
		})
		_, got := box.Host.Carried()
		// It may fetch the ciphertexts first, which are two fifths of the ballots.
		if got < needed || got > needed*7/4 {
			t.Errorf("it was sent %d bytes, and lacked %d", got, needed)
		}
	})
}
