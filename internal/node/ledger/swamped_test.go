package ledger

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

func TestNoOneReplicaShortensOrMakesUpASpell(t *testing.T) {
	now := time.Unix(100, 0)
	var heard spells
	heard.put(0, &rulespb.Spell{SinceMs: 80_000, UntilMs: 100_000})
	heard.put(1, &rulespb.Spell{SinceMs: 0, UntilMs: 90_000}) // which is over
	if got := heard.longest(2, now); got != nil {
		t.Errorf("one replica's word gives %v", got)
	}
	heard.put(1, &rulespb.Spell{SinceMs: 99_000, UntilMs: 100_000})
	heard.put(2, &rulespb.Spell{SinceMs: 81_000, UntilMs: 99_000})
	if got := heard.longest(2, now); len(got) != 2 || got[0].SinceMs != 80_000 || got[1].SinceMs != 81_000 {
		t.Errorf("the longest two are not %v", got)
	}
}

func TestASpellIsOnlyTimeInWhichEveryErrandWasLate(t *testing.T) {
	at := func(seconds float64) time.Time { return time.UnixMilli(int64(1000 * seconds)) }
	var s stall
	want := func(now float64, spell *rulespb.Spell) {
		t.Helper()
		wantEqual(t, fmt.Sprint("the spell at ", now), s.spell(at(now)), spell)
	}
	s.setOut(at(10))
	want(14, nil)
	want(15, &rulespb.Spell{SinceMs: 10_000, UntilMs: 15_000})
	s.cameBack(at(16))
	s.setOut(at(16))
	want(17, &rulespb.Spell{SinceMs: 10_000, UntilMs: 16_000}) // this one may yet be in time
	want(18, &rulespb.Spell{SinceMs: 10_000, UntilMs: 18_000})
	s.cameBack(at(18))
	s.setOut(at(18))
	s.cameBack(at(19))
	want(30, nil)
}

func TestTwoSpellsJoinOnlyIfTheyTouch(t *testing.T) {
	spell := func(since, until int64) *rulespb.Spell { return &rulespb.Spell{SinceMs: since, UntilMs: until} }
	for _, test := range [][3]*rulespb.Spell{
		{nil, nil, nil},
		{spell(1, 7), nil, spell(1, 7)},
		{spell(1, 7), spell(6, 12), spell(1, 12)},
		{spell(1, 7), spell(8, 14), spell(8, 14)},
	} {
		wantEqual(t, "one way", joined(test[0], test[1]), test[2])
		wantEqual(t, "the other way", joined(test[1], test[0]), test[2])
	}
}

// newSwampedCluster has replicas that take themselves for swamped, and returns them too.
func newSwampedCluster(t *testing.T) (c *cluster, nodes []*node) {
	if testing.Short() {
		t.Skip("waits for seconds")
	}
	t.Parallel()
	c, opened := newCluster(t, 3, nil), make(chan *node)
	for _, r := range c.replicas {
		r.stop()
		r.opened = func(n *node) {
			n.lag.Crowd = func() int { return 1000 }
			go every(n.life, 5*time.Millisecond, func() { n.lag.Note(time.Second) })
			opened <- n
		}
	}
	for i := range c.replicas {
		c.start(i)
		nodes = append(nodes, <-opened)
	}
	c.settle()
	return c, nodes
}

// The ledger is busy, yet would take a dealing at once. No member ever sends one.
func TestBugASwampedLedgerExcusesADeadCommittee(t *testing.T) {
	c, _ := newSwampedCluster(t)
	c.register(3)
	spec := c.spec(c.now().Add(votingTime))
	spec.KeygenWindowMs = 10_000
	p := c.request(spec)
	p.await(api.Stage_STAGE_FAILED)
	if final := p.job.Final; final.Failure != api.Failure_FAILURE_KEYGEN_TIMEOUT || len(final.Absent) != 3 {
		t.Errorf("all three members were dead; the poll ended as %s, naming %v", final.Failure.Name(), final.Absent)
	}
}

// The log moves throughout the window, but the members' shares get no processor.
func TestASwampedLedgerBlamesNoMember(t *testing.T) {
	c, nodes := newSwampedCluster(t)
	c.register(3)
	spec := c.spec(c.now().Add(votingTime))
	spec.DecryptWindowMs = 14_000
	p := c.request(spec).makeKey()
	p.vote([]uint64{1, 0, 0, 0}, 0)
	shares := []*api.SubmitRequest{p.shareBy(1), p.shareBy(2)}
	for _, n := range nodes {
		for range runtime.GOMAXPROCS(0) {
			go n.pool.Do(c.ctx, sched.Urgent, func() error {
				<-c.ctx.Done()
				return nil
			})
		}
	}
	p.close()
	for _, share := range shares {
		go p.submit(share)
	}
	p.await(api.Stage_STAGE_FAILED)
	if final := p.job.Final; final.Failure != api.Failure_FAILURE_LEDGER_UNAVAILABLE || final.Absent != nil {
		t.Errorf("the poll failed as %s, naming %v", final.Failure.Name(), final.Absent)
	}
}

// The ledger passes its own errands at once, and takes shares all through the window, but there are too many.
func TestARushThatTheLedgerCannotDrainBlamesNoMember(t *testing.T) {
	const polls, threshold, window = 60, 6, 16 * time.Second
	c, _ := newSwampedCluster(t)
	c.register(threshold)
	closes := c.now().Add(votingTime)
	plays, made := make([]*play, polls), make([]*bfv.ShareProver, polls*threshold-backlog.RushShares)
	inParallel(t, polls, 8, func(i int) error {
		spec := c.spec(closes)
		spec.Title, spec.Committee, spec.Threshold, spec.DecryptWindowMs = fmt.Sprint(i), threshold, threshold, window.Milliseconds()
		plays[i] = c.request(spec).makeKey()
		plays[i].vote([]uint64{1, 0, 0, 0}, 0)
		return nil
	})
	inParallel(t, len(made), 8, func(i int) error {
		made[i] = plays[i/threshold].prover(i%threshold + 1)
		return nil
	})
	last := plays[polls-1]
	began, ends := closes.Add(intake.W+prepareInterval), closes.Add(window)
	c.heldAt.Store(&began)
	last.close()
	inParallel(t, polls-1, 8, func(i int) error {
		plays[i].reread()
		plays[i].sum()
		return nil
	})
	// The clocks wait for each few shares, which therefore come evenly in ledger time.
	const few = 4
	for sent := 0; sent < len(made); sent += few {
		next := began.Add(ends.Sub(began) * time.Duration(sent+few) / time.Duration(len(made)))
		c.heldAt.Store(&next)
		inParallel(t, few, few, func(i int) error {
			p, number := plays[(sent+i)/threshold], (sent+i)%threshold+1
			p.submit(p.give(p.member(number).key, must(made[sent+i].Answer(p.sealedTotal())))) // the last may be too late
			return nil
		})
		time.Sleep(next.Sub(c.now()))
	}
	c.heldAt.Store(nil)
	last.await(api.Stage_STAGE_FAILED)
	if final := last.job.Final; final.Failure != api.Failure_FAILURE_LEDGER_UNAVAILABLE || final.Absent != nil {
		t.Errorf("the last in the queue failed as %s, naming %v", final.Failure.Name(), final.Absent)
	}
}

// Replicas 2 and 3 stop, so the first is out of touch, as it may seem to be when all are slow.
func TestASwampedReplicaKeepsItsWatches(t *testing.T) {
	c, nodes := newSwampedCluster(t)
	stream := must(c.client.WatchJobs(hedge.Pin(c.ctx, 0), &api.WatchJobsRequest{KeepaliveMs: 200}))
	defer stream.Close()
	stream.Receive()
	c.replicas[1].stop()
	c.replicas[2].stop()
	eventually(t, "the replica is out of touch", func() bool { return !nodes[0].inTouch.Load() })
	for end := time.Now().Add(2 * touchTimeout); time.Now().Before(end); {
		if !stream.Receive() || !stream.Msg().Swamped {
			t.Fatalf("the watch got %v, %v", stream.Msg(), stream.Err())
		}
	}
	c.replicas[0].stop()
}
