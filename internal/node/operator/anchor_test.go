package operator_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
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
