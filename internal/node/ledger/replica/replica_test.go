package replica

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

func TestEveryReplicaTakesWrites(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size)
			for i := range size {
				c.write(i, 10, 100)
			}
			c.check()
			for i := range size {
				c.stop(i)
			}
			for i := range size {
				c.start(i)
			}
			c.check()
			c.write(0, 1, 100)
		})
	}
}

func TestWritesApplyOnceAcrossElections(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	leader := c.leader()
	via := c.processes[(leader+1)%3]
	var writers sync.WaitGroup
	var mu sync.Mutex
	var attempts uint64
	done := make(chan struct{})
	for range 8 {
		writers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				note := randomBytes(1000)
				mu.Lock()
				attempts++
				mu.Unlock()
				if number, err := via.Propose(t.Context(), append([]byte{verbNote}, note...)); err == nil {
					c.confirm(number.(uint64), note)
				}
			}
		})
	}
	progress := func() {
		target := locked(via.book, &via.book.count) + 100
		c.eventually("writing", func() error { return unless(locked(via.book, &via.book.count) > target, "stalled") })
	}
	progress()
	c.stop(leader)
	progress()
	c.start(leader)
	progress()
	close(done)
	writers.Wait()
	c.check()
	if count := locked(via.book, &via.book.count); count > attempts {
		t.Errorf("%d commands were applied, of %d proposed", count, attempts)
	}
}

// The case that loses everything without the gate: A and B confirm writes while
// C is down, then A is down while B comes back with a bad disk.
func TestBadDiskWaitsForTheOnlyCopy(t *testing.T) {
	for _, disk := range []string{"blank", "old", "corrupt"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			dir, old := c.configs[1].Dir, t.TempDir()
			c.stop(1)
			if err := os.CopyFS(old, os.DirFS(dir)); err != nil {
				t.Fatal(err)
			}
			c.start(1)
			c.check()
			c.stop(2)
			c.write(0, 20, 100)
			c.stop(0, 1)

			switch disk {
			case "blank":
				c.wipe(1)
			case "old":
				c.wipe(1)
				if err := os.CopyFS(dir, os.DirFS(old)); err != nil {
					t.Fatal(err)
				}
			case "corrupt":
				scribble(t, dir+"/db/MANIFEST-*")
			}
			c.start(1)
			c.start(2)
			time.Sleep(2 * time.Second)
			for _, p := range c.processes[1:] {
				if _, err := p.Propose(t.Context(), []byte{verbCount}); !errors.Is(err, ErrNotReady) {
					t.Fatalf("a replica that cannot know what it forgot answered %v", err)
				}
			}
			c.start(0)
			c.check()
		})
	}
}

func TestFiveReplicasRestartOneWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.write(0, 10, 100)
	c.stop(3, 4)
	c.wipe(3)
	c.start(3)
	c.check()
}

func smallLog(cfg *Config) { cfg.LogBytes = 64 << 10 }

// outrun writes until these replicas have dropped the log as far as it went before.
func (c *cluster) outrun(members ...int) {
	c.t.Helper()
	c.write(members[0], 50, 10_000)
	behind := c.processes[members[0]].Status().Applied
	// A savepoint is due only once the log is four times the state. Those writes take as long as the disk needs.
	for left := 4 * len(c.notes); left > 0 && c.processes[members[0]].Status().Snapshot <= behind; left-- {
		c.write(members[0], 1, 10_000)
	}
	for _, i := range members {
		c.eventually("waiting for a later snapshot", func() error {
			c.write(members[0], 1, 10_000)
			return unless(c.processes[i].Status().Snapshot > behind, "there is none")
		})
	}
	c.write(members[0], 20, 10_000) // several times what smallLog keeps
}

func TestSnapshots(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLog)
	c.write(0, 10, 10_000)
	for _, wipe := range []bool{false, true} {
		c.stop(2)
		if wipe {
			c.wipe(2)
		}
		c.outrun(0, 1)
		c.start(2)
		c.check()
		if book := c.processes[2].book; locked(book, &book.loads) < 2 {
			t.Error("the replica caught up without a snapshot")
		}
	}
	c.stop(0, 1, 2)
	c.wipe(0)
	for i := range 3 {
		c.start(i)
	}
	c.check()
}

func TestReplacementsAtNewAddresses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	// The second replacement can find the first only through the third member.
	for _, i := range []int{1, 2} {
		c.write(0, 5, 100)
		c.stop(i)
		c.wipe(i)
		c.configs[i].Address = freeAddress(t)
		c.start(i)
		c.check()
	}
	c.stop(0)
	c.start(0)
	c.check()
	for i, p := range c.processes {
		for j, member := range p.Status().Members {
			if member.Address != c.configs[j].Address {
				t.Errorf("replica %d has replica %d at %s, not %s", i, j, member.Address, c.configs[j].Address)
			}
		}
	}
}

func TestSecondProcessWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	twin := c.configs[2]
	if _, err := Open(t.Context(), twin); err == nil {
		t.Fatal("one folder was opened twice")
	}
	twin.Dir, twin.Address = t.TempDir(), freeAddress(t)
	second := c.launch(2, twin)
	time.Sleep(time.Second)
	c.write(0, 5, 100)
	if second.Status().Open && c.processes[2].Status().Open {
		t.Fatal("two processes are open under one identity")
	}
	c.processes[2].halt()
	c.processes[2] = second
	c.check()
}

func TestFoundingAndStamps(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.stop(0)
	cfg := c.configs[0]
	cfg.Application = new(notebook)
	if err := Found(cfg); !errors.Is(err, ErrAlreadyFounded) {
		t.Errorf("founding twice: %v", err)
	}
	cfg.Network[0]++
	if _, err := Open(t.Context(), cfg); !errors.Is(err, ErrWrongDisk) {
		t.Errorf("opening another network's folder: %v", err)
	}
	c.wipe(0)
	if _, err := Open(t.Context(), cfg); !errors.Is(err, ErrNotFounded) {
		t.Errorf("opening a lone blank folder: %v", err)
	}
}

func TestOnlyMembersReachThePeerService(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	stranger := newCluster(t, 1)
	for name, test := range map[string]struct {
		dialer transport.Dialer
		want   int
	}{
		"anonymous":                  {transport.Dialer{}, http.StatusForbidden},
		"a stranger":                 {transport.Dialer{Identity: stranger.keys[0]}, http.StatusForbidden},
		"a member of a twin network": {transport.Dialer{Identity: c.keys[1]}, http.StatusMisdirectedRequest},
	} {
		client := test.dialer.Client(c.configs[0].Identity)
		response, err := client.Get("https://" + c.configs[0].Address + PeerPath + "snapshot")
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != test.want {
			t.Errorf("%s got %s", name, response.Status)
		}
	}
}

func TestDeadlineFiresDespiteAWrongClock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	leader := c.leader()
	c.skews[leader].Store(int64(time.Hour))
	deadline := time.Now().Add(time.Second)
	encoded, _ := deadline.MarshalBinary()
	c.propose(0, verbDeadline, encoded)
	book := c.processes[0].book
	c.eventually("the deadline", func() error { return unless(!locked(book, &book.fired).IsZero(), "has not fired") })
	if fired := locked(book, &book.fired); fired.After(time.Now()) || time.Now().Before(deadline) {
		t.Errorf("a deadline at %v fired at ledger time %v", deadline, fired)
	}
	if off := c.processes[leader].Status().ClockError; off < 59*time.Minute {
		t.Errorf("the leader thinks that its clock is off by %v", off)
	}
}

func TestLostQuorumIsNamedAndMarked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(0, 1, 100)
	c.stop(1, 2)
	// A leader stamps entries for stallAfter from the first that it cannot commit,
	// so the outage is timed from when it is given one, however late that is.
	var lost time.Time
	alone := c.processes[0]
	alone.ask(t.Context(), alone.loop.proposals, func(n *core.Node) (uint64, error) {
		lost = time.Now()
		return n.Propose([]byte{verbCount})
	})
	c.eventually("refusing", func() error {
		_, err := c.processes[0].Propose(t.Context(), []byte{verbCount})
		return unless(errors.Is(err, ErrNoLeader), "got %v", err)
	})
	if _, err := c.processes[0].PutBlob(t.Context(), []byte("blob")); !errors.Is(err, ErrNoLeader) {
		t.Errorf("PutBlob without a quorum: %v", err)
	}
	down := time.Since(lost)
	c.start(1)
	c.start(2)
	c.write(0, 1, 100)
	book := c.processes[0].book
	if outage := locked(book, &book.outage); outage < down-time.Second {
		t.Errorf("an outage of over %v was marked as %v", down, outage)
	}
}

// A goroutine can be held up between reading one clock and the other. That once
// put ledger time ahead of every wall clock, so that deadlines fired early.
func TestASlowClockReadingDoesNotPutLedgerTimeAhead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, func(cfg *Config) {
		cfg.WallClock = func() time.Time {
			time.Sleep(5 * time.Millisecond)
			return time.Now()
		}
	})
	for range 10 {
		c.write(0, 1, 100)
		if ahead := time.Until(c.processes[0].Now()); ahead > 0 {
			t.Fatalf("ledger time is %v ahead", ahead)
		}
	}
}
