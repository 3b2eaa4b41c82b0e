package blob

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A fakePeer answers every push after a delay, on the test's own clock.
type fakePeer struct {
	delay time.Duration
	err   error
}

var (
	prompt  = fakePeer{delay: 5 * time.Millisecond}
	distant = fakePeer{delay: 400 * time.Millisecond}
	paused  = fakePeer{delay: 3 * time.Second, err: errors.New("no answer")}
	down    = fakePeer{err: errors.New("unreachable")}
)

type spreading struct {
	*spreader
	mu      sync.Mutex
	peers   []fakePeer
	holders map[Hash]uint // a bit for each peer
	copies  int
}

func startSpreading(t *testing.T, peers ...fakePeer) *spreading {
	s := &spreading{peers: peers, holders: map[Hash]uint{}}
	s.spreader = newSpreader([]int{0, 1, 2, 3}[:len(peers)], s.receive)
	go s.run(t.Context())
	return s
}

func (s *spreading) receive(ctx context.Context, member int, batch []*parcel) error {
	s.mu.Lock()
	peer := s.peers[member]
	s.mu.Unlock()
	if err := errors.Join(sleep.For(ctx, peer.delay), peer.err); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range batch {
		s.holders[p.hash] |= 1 << member
		s.copies++
	}
	return nil
}

func (s *spreading) sent() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copies
}

// burst spreads a blob each millisecond, and returns the longest wait.
func (s *spreading) burst(t *testing.T, count int, toAll bool) (longest time.Duration) {
	data := make([]byte, 100_000)
	var puts sync.WaitGroup
	for i := range count {
		time.Sleep(time.Millisecond)
		puts.Go(func() {
			hash, began := Hash{byte(i), byte(i >> 8)}, time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), putTimeout)
			defer cancel()
			err := s.spread(ctx, hash, data, toAll, Question{})
			s.mu.Lock()
			defer s.mu.Unlock()
			if holders := bits.OnesCount(s.holders[hash]); err != nil || holders < len(s.peers)/2 {
				t.Errorf("blob %d is on %d peers: %v", i, holders, err)
			}
			longest = max(longest, time.Since(began))
		})
	}
	puts.Wait()
	return longest
}

func TestABurstGoesToABareMajority(t *testing.T) {
	for _, peers := range [][]fakePeer{{prompt, prompt}, {prompt, prompt, prompt, prompt}} {
		synctest.Test(t, func(t *testing.T) {
			s := startSpreading(t, peers...)
			s.burst(t, 500, false)
			time.Sleep(time.Second)
			if got, want := s.sent(), 500*len(peers)/2; got != want {
				t.Errorf("%d copies were sent, and %d would do", got, want)
			}
		})
	}
}

func TestALoneBlobGoesToAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSpreading(t, prompt, distant)
		if wait := s.burst(t, 1, true); wait != prompt.delay {
			t.Errorf("it waited for %v", wait)
		}
		time.Sleep(time.Second)
		if got := s.sent(); got != 2 {
			t.Errorf("%d copies were sent", got)
		}
	})
}

func TestBadPeersCostLittle(t *testing.T) {
	const slack = 15 * time.Millisecond
	for _, test := range []struct {
		peers []fakePeer
		blobs int
		limit time.Duration
	}{
		{[]fakePeer{prompt, down}, 4000, slack},
		{[]fakePeer{paused, prompt}, 4000, minPatience + slack},
		{[]fakePeer{prompt, distant}, 4000, minPatience + slack},
		{[]fakePeer{paused, prompt, down, prompt}, 4000, minPatience + slack},
		{[]fakePeer{paused, paused, prompt, prompt}, 4000, 2*minPatience + slack},
		{[]fakePeer{paused, distant}, 100, 2*distant.delay + minPatience},
	} {
		t.Run(fmt.Sprint(test.peers), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if wait := startSpreading(t, test.peers...).burst(t, test.blobs, false); wait > test.limit {
					t.Errorf("a blob waited for %v", wait)
				}
			})
		})
	}
}

func TestBlobsWaitForAMajorityToReturn(t *testing.T) {
	for _, peers := range [][]fakePeer{{down, down}, {paused, paused}, {prompt, paused, down, down}} {
		synctest.Test(t, func(t *testing.T) {
			s := startSpreading(t, peers...)
			time.AfterFunc(time.Second, func() {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.peers[1] = prompt
			})
			s.burst(t, 100, false)
		})
	}
}

// A put once gave up after putTimeout whatever the peers did, and its retry started over.
func TestAPutOutwaitsSlowPeersButNotFailingOnes(t *testing.T) {
	slow := fakePeer{delay: 5 * putTimeout / 2}
	for _, test := range []struct {
		peers []fakePeer
		want  error
		after time.Duration
	}{
		{[]fakePeer{slow, down}, nil, slow.delay},
		{[]fakePeer{prompt, slow, paused, down}, nil, slow.delay},
		{[]fakePeer{paused, down}, core.ErrNoLeader, putTimeout},
		{[]fakePeer{slow, paused, down, down}, core.ErrNoLeader, putTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := startSpreading(t, test.peers...).spread(t.Context(), Hash{}, nil, true, Question{})
			if took := time.Since(began); err != test.want || took != test.after {
				t.Errorf("with the peers %v it returned %v after %v", test.peers, err, took)
			}
		})
	}
}

func TestBurstGauge(t *testing.T) {
	var gauge burstGauge
	now := time.Unix(1e9, 0)
	for range 100 {
		now = now.Add(100 * time.Millisecond)
		if gauge.add(now, 1<<20); gauge.bursting(now) {
			t.Fatal("10 MiB a second made a burst")
		}
	}
	for range 1000 {
		gauge.add(now, 1<<20)
	}
	if !gauge.bursting(now) || gauge.bursting(now.Add(burstLead)) {
		t.Error("a burst must be seen at once, and end soon after its last blob")
	}
}
