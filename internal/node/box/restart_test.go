package box_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A powerCut takes all five replicas, and the boxes inside them.
type powerCut struct {
	roundTrip, lasts time.Duration
	ballots          int
	// early is how many replicas come back at once, and wait for a quorum.
	early int
}

// play returns how long after the restart a quorum was ready, and each ballot of the outage had its receipt.
func (c powerCut) play(t *testing.T) (ready time.Duration, receipts []time.Duration) {
	config := bubble.Config{Replicas: 5, Gateways: 2, RoundTrip: c.roundTrip, Genesis: func(g *genesis.Genesis) { g.Edition = genesis.BoxEdition }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(time.Minute))
		must(poll.Vote(0, voting.Answer{0}))
		for _, replica := range n.Replicas {
			replica.Kill()
		}
		for _, replica := range n.Replicas[:c.early] {
			replica.Start()
		}
		back := time.Now().Add(c.lasts)
		receipts = make([]time.Duration, c.ballots)
		var voters sync.WaitGroup
		defer voters.Wait()
		for i := range receipts {
			voters.Go(func() {
				if _, err := poll.Vote(uint32(i+1), voting.Answer{0}); err != nil {
					t.Error(err)
				}
				receipts[i] = time.Since(back)
			})
			time.Sleep(c.lasts / time.Duration(len(receipts)))
		}
		for _, replica := range n.Replicas {
			replica.Start()
		}
		isDown := func(replica *bubble.Node) bool { return replica.Ready() != nil }
		for len(slices.DeleteFunc(slices.Clone(n.Replicas), isDown)) < n.Genesis.Signers && time.Since(back) < bubble.Patience {
			time.Sleep(10 * time.Millisecond)
		}
		ready = time.Since(back)
	})
	slices.Sort(receipts)
	return ready, receipts
}

// The settings, a poll's record and key, the store, the bundle and its leaf take seven round trips between them.
func TestReceiptsFollowTheLedgersReturn(t *testing.T) {
	for name, cut := range map[string]powerCut{
		"far apart":     {roundTrip: 80 * time.Millisecond, lasts: 5 * time.Second, ballots: 8},
		"a late quorum": {roundTrip: 80 * time.Millisecond, lasts: 7 * time.Second, ballots: 8, early: 2},
		"a lone ballot": {roundTrip: 2 * time.Millisecond, lasts: 4300 * time.Millisecond, ballots: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ready, receipts := cut.play(t)
			t.Logf("a quorum was ready after %v; the receipts came after %v", ready, receipts)
			if late := slices.Max(receipts) - ready; late > 8*cut.roundTrip {
				t.Errorf("the last receipt came %v after the quorum", late)
			}
		})
	}
}
