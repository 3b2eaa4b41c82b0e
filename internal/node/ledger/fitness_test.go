package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func (c *cluster) path(i int, names ...string) string {
	return filepath.Join(c.replicas[i].dir, filepath.Join(names...))
}

func (c *cluster) stopAll() {
	for _, r := range c.replicas {
		r.stop()
	}
}

func (c *cluster) startAll() {
	for i := range c.replicas {
		c.start(i)
	}
}

func (c *cluster) pay(amount uint64) { c.accept(c.signed(c.treasury, transfer(newKey(), amount), nil)) }

func (c *cluster) awaitReason(i int, reason string) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("replica %d says %q", i+1, reason), func() bool {
		return strings.Contains(c.status(i).GetWhyNotServing(), reason)
	})
}

// wantNoAnswers requires a replica to refuse a read and a write, and to say that it does not serve.
func (c *cluster) wantNoAnswers(i int) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(hedge.Pin(c.ctx, i), 20*time.Second)
	defer cancel()
	_, err := c.client.GetAccount(ctx, &api.GetAccountRequest{Account: keyfile.Public(c.treasury)})
	wantRefusal(c.t, fmt.Sprint("a balance at replica ", i+1), err, api.Reason_REASON_UNAVAILABLE)
	_, err = c.client.Submit(ctx, c.signed(c.treasury, transfer(newKey(), 1), nil))
	wantRefusal(c.t, fmt.Sprint("a transfer at replica ", i+1), err, api.Reason_REASON_UNAVAILABLE)
	if c.metric(i, "ready") != 0 {
		c.t.Errorf("replica %d says that it is ready", i+1)
	}
}

// rollBack has a payment cosigned while some replicas are down, and then stops the rest and
// puts back the data folders that they had before it.
func (c *cluster) rollBack(down ...int) {
	c.pay(1)
	c.loseDataOf(func() {
		for _, i := range down {
			c.replicas[i].stop()
		}
		c.pay(1000)
		c.checkpoint()
	})
}

// loseDataOf stops the replicas after some work, and puts back the data folders that they had before it.
func (c *cluster) loseDataOf(work func()) {
	c.checkpoint()
	c.stopAll()
	for i := range c.replicas {
		must(0, os.CopyFS(c.path(i, "backup"), os.DirFS(c.path(i, "data"))))
	}
	c.startAll()
	c.settle()
	work()
	c.stopAll()
	for i := range c.replicas {
		must(0, os.RemoveAll(c.path(i, "data")))
		must(0, os.Rename(c.path(i, "backup"), c.path(i, "data")))
	}
}

// The third of three never signed the lost payment, so nothing of its own shows the loss.
func TestARolledBackLedgerServesNobody(t *testing.T) {
	t.Parallel()
	for size, down := range map[int][]int{1: nil, 3: {2}} {
		for _, noted := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d replicas, floors with entries %v", size, noted), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, size, nil)
				c.rollBack(down...)
				reason := "confirmed entries may be lost"
				if !noted { // as an earlier version left them
					reason = "does not extend the last that it signed"
					for i := range size {
						must(0, os.Truncate(c.path(i, "keys", floor.Name), 2*4096))
					}
				}
				c.startAll()
				for i := range size {
					c.wantNoAnswers(i)
				}
				c.awaitReason(0, reason)
			})
		}
	}
}

// falsifyTreasury changes a stopped replica's state as no entry did.
func (c *cluster) falsifyTreasury(i int, balance uint64) {
	db := must(pebble.Open(c.path(i, "data", "db"), new(pebble.Options)))
	defer db.Close()
	iter := must(db.NewIter(&pebble.IterOptions{LowerBound: []byte{replica.FirstKeyByte}}))
	defer iter.Close()
	for iter.First(); iter.Valid(); iter.Next() {
		if bytes.Equal(iter.Key()[1:], keyfile.Public(c.treasury)) && len(iter.Value()) == 8 {
			must(0, db.Set(iter.Key(), binary.BigEndian.AppendUint64(nil, balance), pebble.Sync))
			return
		}
	}
	c.t.Fatal("the treasury's account was not found")
}

// One replica refuses a payment that the others make. Its log is then shorter than
// theirs, or after one more payment, in conflict with it.
func TestAReplicaOffTheNetworksLogServesNobodyUntilItIsMended(t *testing.T) {
	t.Parallel()
	for name, amounts := range map[string][]uint64{"a shorter log": {1000}, "another log": {1000, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const stray, reason = 2, "the network has cosigned another log"
			c := newCluster(t, 3, nil)
			c.settle()
			c.pay(1)
			c.barrierAt(stray)
			must(only(c.world, stray, c.client.GetCheckpoint, new(api.GetCheckpointRequest)))
			c.replicas[stray].stop()
			c.falsifyTreasury(stray, 500)
			c.start(stray)
			c.settle()
			for _, amount := range amounts {
				must(only(c.world, 0, c.client.Submit, c.signed(c.treasury, transfer(newKey(), amount), nil)))
			}
			c.awaitReason(stray, reason)
			c.wantNoAnswers(stray)

			// A restart makes it forget what it has seen, and must not make it answer.
			c.replicas[stray].stop()
			c.start(stray)
			eventually(t, "it gives its reason again", func() bool {
				if strings.Contains(c.status(stray).GetWhyNotServing(), reason) || t.Failed() {
					return true
				}
				c.wantNoAnswers(stray)
				return false
			})
			eventually(t, "a sound replica leads", func() bool { return c.status(0).GetLeader() == 1 || c.status(0).GetLeader() == 2 })
			signed := c.floorOf(stray)
			c.pay(1)
			c.checkpoint()
			if got := c.floorOf(stray); got != signed {
				t.Errorf("it has signed on, from size %d to %d", signed.N, got.N)
			}

			// The runbook's cure, after which the ledger can rely on its signature.
			c.replicas[stray].stop()
			must(0, os.RemoveAll(c.path(stray, "data")))
			must(0, os.Remove(c.path(stray, "keys", floor.Name)))
			c.start(stray)
			c.settle()
			c.replicas[0].stop()
			c.pay(1)
			must(only(c.world, stray, c.client.GetCheckpoint, new(api.GetCheckpointRequest)))
		})
	}
}

// No write touches the wrong balance, so the logs agree. Only a savepoint shows it.
func TestAReplicaWhoseStateIsOutvotedServesNobody(t *testing.T) {
	t.Parallel()
	const stray = 2
	c := newCluster(t, 3, nil)
	c.settle()
	c.pay(1)
	must(only(c.world, stray, c.client.GetCheckpoint, new(api.GetCheckpointRequest)))
	c.stopAll()
	c.falsifyTreasury(stray, 500)
	for _, r := range c.replicas {
		r.adjust = func(cfg *replica.Config) { cfg.LogAge = 8 * time.Second }
	}
	c.startAll()
	c.awaitReason(stray, "the network has signed another state")
	c.wantNoAnswers(stray)
	must(only(c.world, 0, c.client.Submit, c.signed(c.treasury, transfer(newKey(), 1), nil)))
}

// The next savepoint is days away, as it is on a quiet network.
func TestAnOutvotedReplicaStaysOutUntilItIsMended(t *testing.T) {
	t.Parallel()
	const stray, reason = 2, "the network has signed another state"
	c := newCluster(t, 3, nil)
	c.settle()
	c.pay(1)
	must(only(c.world, stray, c.client.GetCheckpoint, new(api.GetCheckpointRequest)))
	c.stopAll()
	c.falsifyTreasury(stray, 500)
	c.startWithLogAge(8 * time.Second)
	c.awaitReason(stray, reason)
	c.stopAll()
	c.startWithLogAge(7 * 24 * time.Hour)
	eventually(t, "the others serve", func() bool { return c.metric(0, "ready")+c.metric(1, "ready") == 2 })
	signed := c.floorOf(stray)
	c.pay(1)
	c.checkpoint()
	c.wantNoAnswers(stray)
	c.awaitReason(stray, reason)
	if got := c.floorOf(stray); got != signed {
		t.Errorf("it has signed on, from size %d to %d", signed.N, got.N)
	}

	// Any new database will do, whether from a rebuild, a reset or the keeper.
	c.replicas[stray].stop()
	must(0, os.RemoveAll(c.path(stray, "data", "db")))
	c.start(stray)
	c.settle()
	account := must(only(c.world, stray, c.client.GetAccount, &api.GetAccountRequest{Account: keyfile.Public(c.treasury)}))
	if want := c.balance(c.treasury); account.Balance != want || want <= 500 {
		t.Errorf("it has a balance of %d, want %d", account.Balance, want)
	}
}

// The proof that it is outvoted has come, and the replica dies before it has written that down.
func TestAReplicaThatDiesAsItIsOutvotedIsOutvotedAgain(t *testing.T) {
	t.Parallel()
	const stray, reason = 2, "the network has signed another state"
	c := newCluster(t, 3, nil)
	c.settle()
	c.pay(1)
	must(only(c.world, stray, c.client.GetCheckpoint, new(api.GetCheckpointRequest)))
	c.stopAll()
	c.falsifyTreasury(stray, 500)
	c.startWithLogAge(8 * time.Second)
	c.awaitReason(stray, reason)
	c.stopAll()
	must(0, os.Remove(c.path(stray, "data", "OUTVOTED")))
	c.startWithLogAge(7 * 24 * time.Hour)
	c.awaitReason(stray, reason)
}

// startWithLogAge has savepoints come at a quarter of that age.
func (c *cluster) startWithLogAge(age time.Duration) {
	for _, r := range c.replicas {
		r.adjust = func(cfg *replica.Config) { cfg.LogAge = age }
	}
	c.startAll()
}

// The third replica keeps a checkpoint from before a reset that loses it, and shows it to the others.
func TestACheckpointOfALostLogStopsNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.pay(1)
	var lost string
	c.loseDataOf(func() {
		c.pay(1000)
		lost = c.checkpoint()
	})
	stopped, plan := c.planReset(false)
	for _, s := range stopped {
		must(s.Apply(plan, ceremony.Consent{Loss: true}))
	}
	liar := make(chan *node, 1)
	c.replicas[2].opened = func(n *node) { liar <- n }
	c.startAll()
	c.settle()
	c.pay(1)

	n := <-liar
	shown := cosign.Message{Latest: new(must(must(checkpoint.NewFormat(c.network.ID, c.genesis.Roster())).Open(lost)))}
	for range 100 {
		n.replica.Tell(cosignTopic, shown.Encode())
		time.Sleep(50 * time.Millisecond)
		if why := c.status(0).GetWhyNotServing(); strings.Contains(why, "cosigned another log") {
			t.Fatalf("an honest replica has stopped: %s", why)
		}
	}
}

// A majority is left, so the followers have a leader, and can read.
func TestNoReplicaIsReadyWithFewerThanQUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, func(g *genesis.Genesis) { g.Signers = 4 })
	c.pay(1)
	leader := c.settle()
	ready := func() (count float64) {
		for i := range 3 {
			count += c.metric((leader+i)%5, "ready")
		}
		return count
	}
	c.replicas[(leader+3)%5].stop()
	eventually(t, "four of five are enough", func() bool { return ready() == 3 })
	c.replicas[(leader+4)%5].stop()
	eventually(t, "none is ready, and a follower says why", func() bool {
		status := c.status((leader + 1) % 5)
		return ready() == 0 && strings.Contains(status.GetWhyNotServing(), "fewer than 4 replicas")
	})
	c.start((leader + 4) % 5)
	eventually(t, "they are ready again", func() bool { return ready() == 3 })
}
