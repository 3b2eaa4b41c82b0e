package ledger

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/load"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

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
			n.load.Crowd = func() int { return 1000 }
			go every(n.life, 5*time.Millisecond, func() { n.load.Note(time.Second) })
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
func TestASwampedLedgerExcusesADeadCommittee(t *testing.T) {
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
	plays, made := make([]*play, polls), make([]*bfv.ShareProver, polls*threshold-load.RushShares)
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
