package operator_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// anchoringTime leaves half of itself between the anchors and the close.
const anchoringTime = 50 * time.Second

func (p *testPoll) awaitAnchors(count int) {
	p.t.Helper()
	p.eventually("the members anchored", func() bool {
		job := p.job()
		if len(job.Anchors) < count && job.Stage != api.Stage_STAGE_VOTING {
			p.t.Fatalf("the poll closed with %d anchors, want %d", len(job.Anchors), count)
		}
		return len(job.Anchors) >= count
	})
}

func TestSharesAreAnchoredEvenIfTheMemberRestarted(t *testing.T) {
	n := start(t, devnet.Config{}, 3)
	p := n.open(3, 3, anchoringTime, patience)
	p.vote(1, 2)
	p.awaitAnchors(3)
	n.restart(func(*devnet.Node) {}, p.members[1])
	p.expectTally()
	p.expectAnchoredShares()
}

func (p *testPoll) expectAnchoredShares() {
	p.t.Helper()
	job := p.job()
	for _, share := range job.Final.Shares {
		if want := job.AnchorOf(int(share.Member)); want == nil || !bytes.Equal(share.AnchorHash, want) {
			p.t.Errorf("member %d's share rests on anchor %x, want %x", share.Member, share.AnchorHash, want)
		}
	}
}

// Those who have anchored are first in line for a share, and here three stay down
// while the rest come back with nothing prepared.
func TestAPollOutlivesTheMembersThatAnchored(t *testing.T) {
	n := start(t, devnet.Config{}, 7)
	p := n.open(7, 4, anchoringTime, patience)
	p.vote(1, 2)
	p.awaitAnchors(3)
	// The others stay down until the close, or they would anchor as well.
	for _, node := range p.members {
		node.Kill()
	}
	p.eventually("the poll closed", func() bool { return p.job().Closed != nil })
	dead := &api.Job{Anchors: p.job().Anchors[:3]}
	for i, node := range p.members {
		if dead.AnchorOf(i+1) == nil {
			n.check(node.Start())
		}
	}
	p.expectTally()
	for _, share := range p.job().Final.Shares {
		if len(share.AnchorHash) > 0 {
			t.Errorf("member %d's share rests on an anchor whose opening died", share.Member)
		}
	}
}

// A forgetful replica says that it has taken each member's first share, and drops it.
type forgetful struct {
	relay
	network records.Network
	dropped sync.Map
}

func (f *forgetful) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	if w, _ := records.OpenWrite(request.Write, f.network.ID); w.GetGiveShare() != nil {
		if _, again := f.dropped.LoadOrStore(string(request.Write.Signer), true); !again {
			return &api.SubmitResponse{Outcome: new(api.Outcome)}, nil
		}
	}
	return f.relay.Submit(ctx, request)
}

// In an overload many shares are slow to show. Were each made again without
// its anchor, at twenty times the cost, none would ever get through.
func TestAShareThatHasNotShownIsSentAgainAsItIs(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	network, err := records.NewNetwork(n.Genesis)
	n.check(err)
	replica := &forgetful{relay: relay{n.replicaClient(0)}, network: network}
	*n.flags = []string{"--ledgers", n.serveAs(0, replica, new(atomic.Bool))}
	n.restart(func(*devnet.Node) {}, n.Operators...)
	p := n.open(2, 2, anchoringTime, patience)
	p.vote(1, 2)
	p.awaitAnchors(2)
	p.expectTally()
	p.expectAnchoredShares()
}
