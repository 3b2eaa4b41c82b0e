package box_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// fill holds a whole poll, and returns the bytes of its ballots.
func fill(n *bubble.Network, voters int) (size int) {
	spec := n.Spec(10 * time.Second)
	spec.MaxVoters, spec.MaxWeight = uint32(voters), uint64(voters)
	p := n.Request(spec)
	var sending sync.WaitGroup
	for serial := range uint32(voters) {
		sending.Go(func() { must(p.Vote(serial, voting.Answer{1})) })
	}
	sending.Wait()
	size = voters * len(must(p.Make(organising.New(n.Client).Issue(n.Treasury, p.ID, 0, 1), []voting.Answer{{1}})).Data)
	p.Result()
	return size
}

// replaceBehindALink returns once the first box is level again.
func replaceBehindALink(t *testing.T, n *bubble.Network, bytesPerSecond int) {
	box := n.Boxes[0]
	box.Wipe()
	var far []*memnet.Host
	for _, node := range n.Nodes() {
		far = append(far, node.Host)
	}
	box.Host.SetRate(bytesPerSecond, far...)
	box.Start()
	shard := newGateway(t, n.Genesis, transport.Dialer{Network: n.Net.NewHost().Dial}).shard(0)
	n.Await(func(ctx context.Context) error {
		time.Sleep(time.Second)
		if status, _ := shard.Status(ctx, 1); !status.GetLevel() {
			return errors.New("the box is not level")
		}
		return nil
	})
}

func TestABoxCatchesUpOverAThinLink(t *testing.T) {
	t.Parallel()
	const voters, needs = 200, 40 * time.Second
	config := bubble.Config{Replicas: 5, Shards: 1, Genesis: func(g *genesis.Genesis) { g.Signers, g.Profile = 5, "standard" }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		needed, box := fill(n, voters), n.Boxes[0]
		replaceBehindALink(t, n, needed/int(needs.Seconds()))
		_, got := box.Host.Carried()
		// It may fetch the ciphertexts first, which are two fifths of the ballots.
		if got < needed || got > needed*7/4 {
			t.Errorf("it was sent %d bytes, and lacked %d", got, needed)
		}
	})
}

// A thin link stands in for a large box. The promise allows 30 s and the reading of its disk, which is empty.
func TestBugABoxWithMuchToFetchIsNotLevelInThePromisedTime(t *testing.T) {
	if bugtest.Open(t, `it was level after \d`) {
		return
	}
	config := bubble.Config{Replicas: 3, Shards: 1, Genesis: func(g *genesis.Genesis) { g.Signers, g.Profile = 3, "standard" }} // so it owes them all
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		const secondsOfTheLink = 40
		needed, began := fill(n, 40), time.Now()
		if replaceBehindALink(t, n, needed/secondsOfTheLink); time.Since(began) > 30*time.Second {
			t.Errorf("it was level after %v", time.Since(began))
		}
	})
}
