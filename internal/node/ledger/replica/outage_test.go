package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peer"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

func quiet(cfg *Config) { cfg.Logger = slog.New(slog.DiscardHandler) }

// forGood only catches a hang. Copying a log of 170,000 entries takes minutes under the race detector on crowded cores.
const forGood = 6 * time.Minute

// allServe says why some running replica cannot commit, if one cannot within the limit.
func (c *cluster) allServe(limit time.Duration) (err error) {
	deadline := time.Now().Add(limit)
	for i, p := range c.processes {
		for p != nil {
			ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
			_, err = p.Propose(ctx, []byte{verbCount})
			cancel()
			if err == nil {
				break
			}
			if time.Now().After(deadline) {
				var all []string
				for j, q := range c.processes {
					if q != nil {
						all = append(all, fmt.Sprintf("replica %d: open %v, waiting %q", j+1, q.Status().Open, q.Status().Waiting))
					}
				}
				return fmt.Errorf("replica %d commits nothing after %v (%v):\n%s", i+1, limit, err, strings.Join(all, "\n"))
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

// Two replicas of five are down, and four must sign. Under version 2.0 the other three passed the lead
// round, and each new leader logged one empty entry. The test writes those of a long outage, and starts all five.
func TestALongOutageNeverEnds(t *testing.T) {
	const perHour = 2880 // the most that was measured
	for _, hours := range []uint64{12, 60} {
		t.Run(fmt.Sprint(hours, " hours"), func(t *testing.T) {
			c := newCluster(t, 5, quiet, func(cfg *Config) { cfg.Signers = 4 })
			c.write(0, 5, 100)
			c.check()
			c.stop(3, 4, 0, 1, 2)

			var best core.State
			var tail []*raftpb.Entry
			edit := func(i int, use func(*store.Store, core.State)) {
				cfg, _, _ := c.configs[i].withDefaults()
				if err := withFolder(cfg, func(_ *store.Disk, s *store.Store, state core.State) error { use(s, state); return nil }); err != nil {
					t.Fatal(err)
				}
			}
			for i := range 3 {
				edit(i, func(s *store.Store, state core.State) {
					if best.Last.Behind(state.Last) {
						best, tail = state, s.Entries(1, state.Last.Index+1, math.MaxUint64)
					}
				})
			}
			term := best.Last.Term + 1
			for i := range hours * perHour {
				term++
				tail = append(tail, &raftpb.Entry{Term: new(term), Index: new(best.Last.Index + 1 + i)})
			}
			for i := range 3 {
				edit(i, func(s *store.Store, state core.State) {
					s.Write([]core.Write{{Vote: &core.Vote{Term: term}, Entries: tail[state.Applied.Index:]}})
				})
			}

			for i := range 5 {
				c.start(i)
			}
			if err := c.allServe(forGood); err != nil {
				t.Fatal(err)
			}
			c.check()
		})
	}
}

// Replica 3 lies. It leads two terms, and gives each of the others a run of empty entries. Then it is gone, and barred.
func TestALiarsEmptyEntriesOutlastTheBarAndTheReset(t *testing.T) {
	for _, count := range []uint64{50_000, 150_000} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			c := newCluster(t, 3, quiet)
			c.write(0, 5, 100)
			c.check()
			streams := c.processes[2].networkConfig()
			c.stop(2)
			c.write(0, 1, 100)
			c.check()
			streams.Boot, streams.Connected = 1, func(int, uint64) {}
			streams.Save, streams.NewClient = func([]string) {}, c.configs[2].NewClient
			var stored [2]atomic.Uint64
			streams.Disconnected = func(int) {}
			var liar *peer.Network
			streams.Receive = func(m core.Message) {
				if ping := m.Control.GetPing(); ping != nil { // or it would be ousted as a leader that lags
					pong := &peerpb.Control_Pong{Pong: &peerpb.Pong{Ping: ping, Wall: time.Now().UnixNano(), Open: true}}
					liar.Send(core.Message{From: 2, To: m.From, Control: &peerpb.Control{Kind: pong}})
				}
				if m.Raft.GetType() == raftpb.MsgAppResp && !m.Raft.GetReject() {
					stored[m.From].Store(m.Raft.GetIndex())
				}
			}
			life, die := context.WithCancel(t.Context())
			defer die()
			liar = peer.New(life, streams)
			was := c.processes[0].Status().Term
			go liar.Run(func(error) {})
			server := transport.NewServer(liar, c.keys[2])
			server.Addr = c.configs[2].Address
			go server.ListenAndServeTLS("", "")
			defer server.Close()

			// It takes the lead before it lies, so that it knows what has been committed.
			var term atomic.Uint64
			term.Store(was + 100)
			tell := func(to int, m *raftpb.Message) {
				m.From, m.To, m.Term = new(uint64(3)), new(uint64(to+1)), new(term.Load())
				liar.Send(core.Message{From: 2, To: to, Raft: m})
			}
			go func() {
				for ; life.Err() == nil; time.Sleep(20 * time.Millisecond) {
					tell(0, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()})
					tell(1, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()})
				}
			}()
			var agreed core.Position
			for _, p := range c.processes[:2] {
				c.eventually("taking the lead", func() error { return unless(p.Status().Leader == 2, "another has it") })
				agreed.Index = max(agreed.Index, p.Status().Committed)
			}
			for _, p := range c.processes[:2] {
				if p.Status().Committed == agreed.Index {
					c.eventually("applying", func() error { return unless(p.Status().Applied == agreed.Index, "it lags") })
					agreed.Term = p.store.Entries(agreed.Index, agreed.Index+1, 0)[0].GetTerm()
				}
			}

			ends := [2]core.Position{agreed, agreed}
			for to := range ends {
				for range count / 10_000 {
					from := ends[to]
					var entries []*raftpb.Entry
					for range 10_000 {
						ends[to] = core.Position{Term: term.Load(), Index: ends[to].Index + 1}
						entries = append(entries, &raftpb.Entry{Term: new(ends[to].Term), Index: new(ends[to].Index)})
					}
					c.eventually("having the entries stored", func() error {
						tell(to, &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(from.Index), LogTerm: new(from.Term), Entries: entries})
						time.Sleep(100 * time.Millisecond)
						return unless(stored[to].Load() == ends[to].Index, "they are not acknowledged")
					})
				}
				c.stop(to)
				term.Add(1)
			}
			die()

			var restarts [2]Restart
			for i := range 2 {
				c.configs[i].Members = slices.Clone(c.configs[i].Members)
				c.configs[i].Members[2].Barred = true
				cfg := c.configs[i]
				cfg.Application = new(notebook)
				var err error
				if restarts[i], err = Inspect(cfg, func(pebble.Reader) error { return nil }, nil); err != nil || restarts[i].last() != ends[i] {
					t.Fatalf("the test missed its case: replica %d's log ends at %+v, not %+v (%v)", i+1, restarts[i], ends[i], err)
				}
			}
			c.start(0)
			c.start(1)
			err := c.allServe(forGood)
			if err == nil {
				c.check()
				return
			}
			t.Errorf("with the liar barred, %v", err)

			c.stop(0, 1)
			cfg := c.configs[0]
			cfg.Application = new(notebook)
			restart, err := Inspect(cfg, func(pebble.Reader) error { return nil }, nil)
			if err := errors.Join(err, Reset(c.configs[0], restart, true), Reset(c.configs[1], restart, false)); err != nil {
				t.Fatal(err)
			}
			c.start(0)
			c.start(1)
			if err := c.allServe(forGood); err != nil {
				t.Errorf("and after a reset from the other copy, %v", err)
			}
		})
	}
}

// Applying that takes core.StuckAfter with no report is taken for a disk that hangs.
func TestALongReplayIsTakenForAHungDisk(t *testing.T) {
	c := newCluster(t, 3, quiet)
	var proposing sync.WaitGroup
	for range core.MaxApply {
		proposing.Go(func() {
			for range 8 {
				persist(func() error {
					_, err := c.processes[0].Propose(t.Context(), []byte{verbCount})
					return err
				})
			}
		})
	}
	proposing.Wait()
	c.write(0, 1, 100)
	c.stop(2)
	c.wipe(2)
	c.start(2)
	c.check()
	book := c.processes[2].book
	if largest := locked(book, &book.largest); largest > core.MaxApply {
		t.Errorf("it applied %d entries of %d in one piece", largest, locked(book, &book.count))
	}
}

func TestEachOfThreeRestartsWhileTheFourthIsDown(t *testing.T) {
	c := newCluster(t, 4, quiet)
	c.stop(3)
	for i := range 3 {
		c.write(i, 3, 100)
		c.stop(i)
		if i > 0 {
			c.wipe(i)
		}
		c.start(i)
		c.check()
	}
	c.start(3)
	c.write(3, 3, 100)
	c.check()
}
