package operator_test

import (
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

var (
	// Tries a hand-over at size; the gain was not measured. Off, to keep CI short. Turn it on after a change to
	// handing over (journal/handing-over.md).
	handedPolls  = flag.Int("handed-polls", 0, "run TestHandingOverUnderLoad, with this many polls to hand over")
	handedVoters = flag.Int("handed-voters", 400, "and this many voters in each")
)

// Half of the operators leave, while others take ballots and nodes of every kind are killed.
// Then the leavers' disks and three more are lost, and every ballot must still be had.
func TestHandingOverUnderLoad(t *testing.T) {
	if *handedPolls == 0 {
		t.Skip("takes minutes; give -handed-polls")
	}
	n := start(t, devnet.Config{Ledgers: 3, Gateways: 3, FoundFlags: quickHeartbeats}, 22)
	n.ctx = t.Context()
	leavers, stayers := n.Operators[:11], n.Operators[11:]
	var polls []*testPoll
	var voting sync.WaitGroup
	for range *handedPolls {
		p := n.openFor(uint32(*handedVoters), 11, 6, 2*briefly, patience)
		polls = append(polls, p)
		voting.Go(func() { p.castWhile(func() bool { return p.votes < uint32(*handedVoters) }) })
	}
	voting.Wait()
	n.askToLeave(leavers...)
	busy := n.openFor(50_000, 11, 6, time.Hour, patience) // its committee is of those who stay
	for _, p := range polls {
		p.eventually("the poll ended", func() bool { return p.job().Stage.Final() })
	}

	began := time.Now()
	var gone atomic.Bool
	voting.Go(func() { busy.castWhile(func() bool { return !gone.Load() }) })
	defer voting.Wait()
	defer gone.Store(true)
	for _, victim := range slices.Concat(leavers[:1], stayers[:2], n.Gateways[:1], n.Ledgers[:1]) {
		time.Sleep(time.Second)
		if victim.Pid() != 0 { // one that has left would join again
			n.restart(func(*devnet.Node) {}, victim)
		}
	}
	n.restart(n.wipe, stayers[2])
	n.seeOff(leavers...)
	gone.Store(true)
	voting.Wait()
	t.Logf("the last had left after %v, in which %d more ballots were counted", time.Since(began), busy.votes)
	if counted := busy.job().Turnout.GetBallots(); counted != busy.votes {
		t.Errorf("%d receipts were given meanwhile, and %d ballots counted", busy.votes, counted)
	}

	for _, p := range polls {
		p.eventually("the wiped keeper had its pieces again", func() bool {
			return !slices.Contains(p.wholeKeepers(), stayers[2]) || p.hasAllPieces(stayers[2])
		})
	}
	for _, node := range stayers[3:6] {
		node.Kill()
	}
	for _, p := range polls {
		p.expectTally()
		report, err := audit.Live(n.ctx, n.client, p.id, audit.Options{Depth: audit.Full})
		if n.check(err); report.Verdict != audit.OK {
			t.Errorf("poll %d: %+v", p.id, report)
		}
		t.Logf("poll %d has %d ballots in %d batches", p.id, p.votes, p.job().Turnout.GetBatches())
	}
}

// castWhile casts ballots, four at a time.
func (p *testPoll) castWhile(more func() bool) {
	for more() && p.ctx.Err() == nil {
		var casts sync.WaitGroup
		for range 4 {
			made, err := p.Make(p.client.Issue(p.Treasury, p.id, p.votes, 1), []client.Answer{{1}})
			p.votes++
			casts.Go(func() {
				if err == nil {
					_, err = p.client.Cast(p.ctx, made.Data)
				}
				if err != nil {
					p.t.Errorf("poll %d: %v", p.id, err)
				}
			})
		}
		casts.Wait()
	}
}
