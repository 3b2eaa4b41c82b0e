package closes

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// latecomers is how many vote during the fault.
const latecomers = 3

// A fault strikes a network, and returns what ends it.
type fault func(*bubble.Network) (heal func())

// A story gives its times from the close, in this order.
type story struct {
	fault                fault
	strikes, vote, heals time.Duration
}

type ending struct {
	lost   int32
	warned bool
}

// cutOff parts some nodes from everybody else, and not from each other.
func cutOff(nodes func(*bubble.Network) []*bubble.Node) fault {
	return func(n *bubble.Network) func() {
		var hosts []*memnet.Host
		for _, node := range nodes(n) {
			hosts = append(hosts, node.Host)
		}
		n.Net.Cut(hosts...)
		return func() { n.Net.Heal(hosts...) }
	}
}

func replicas(n *bubble.Network) []*bubble.Node { return n.Replicas }
func gateways(n *bubble.Network) []*bubble.Node { return n.Gateways }

// play has one voter vote before the fault, and the latecomers during it. They keep trying until they are told.
func (s story) play(t *testing.T) (end ending) {
	const window = time.Hour
	bubble.Run(t, bubble.Config{Replicas: 3}, func(t *testing.T, n *bubble.Network) {
		check := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		spec := n.Spec(30 * time.Second)
		spec.DecryptWindowMs = window.Milliseconds()
		poll := n.Request(spec)
		until := func(fromClose time.Duration) { time.Sleep(time.Until(poll.Closes.Add(fromClose))) }
		_, err := poll.Vote(latecomers, client.Answer{0})
		check(err)

		until(s.strikes)
		heal := s.fault(n)
		until(s.vote)
		ctx, cancel := context.WithDeadline(t.Context(), poll.Closes.Add(window))
		defer cancel()
		var voting sync.WaitGroup
		var lost atomic.Int32
		for serial := range uint32(latecomers) {
			ballot, err := poll.Make(n.Client.PassFor(n.Treasury, poll.Job, client.Voter{Serial: serial, Weight: 1}), []client.Answer{{1}})
			check(err)
			voting.Go(func() {
				if _, err := n.Client.Cast(ctx, ballot.Data); err != nil {
					lost.Add(1)
				}
			})
		}
		until(s.heals)
		heal()
		voting.Wait()
		signs, err := n.Client.ShutOut(n.Context(), n.AwaitStage(poll.ID, api.Stage_STAGE_COMPLETE))
		check(err)
		end = ending{lost.Load(), signs.Possible()}
	})
	return end
}

func (s story) wantCountedOrWarned(t *testing.T) {
	if end := s.play(t); end.lost > 0 && !end.warned {
		t.Errorf("%d of %d voters who tried before the close are lost, and the result does not warn", end.lost, latecomers)
	}
}

func (s story) wantCounted(t *testing.T) {
	if end := s.play(t); end.lost > 0 {
		t.Errorf("%d of %d voters who reached a gateway in time are lost", end.lost, latecomers)
	}
}

func TestAShortOutageLosesNobody(t *testing.T) {
	story{cutOff(replicas), -10 * time.Second, -5 * time.Second, 5 * time.Second}.wantCounted(t)
}

func TestBugACutOfTheWholeSiteLeavesNoWarning(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	story{cutOff((*bubble.Network).Nodes), -20 * time.Second, -10 * time.Second, 5 * time.Second}.wantCountedOrWarned(t)
}

func TestBugAFaultInTheLastSecondsLeavesNoWarning(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	story{cutOff(gateways), -1500 * time.Millisecond, -time.Second, 500 * time.Millisecond}.wantCountedOrWarned(t)
}

func TestBugAnOutageSpendsTheSealsPatience(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	story{cutOff(replicas), -10 * time.Second, -5 * time.Second, 302 * time.Second}.wantCounted(t)
}
