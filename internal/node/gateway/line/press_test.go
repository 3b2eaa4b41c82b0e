package line

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// swamped has three voters in line at a starved gateway, whose only worker has yet to finish with the first.
func swamped(t *testing.T) *bench {
	b := newBench(t, Config{Capacity: 10_000, Workers: 1, Witnesses: 2})
	b.cast(1, 2, 3)
	b.Starved(b.now, true)
	b.expect("prepare [1]")
	return b
}

// press has replicas press for the poll, and returns the releases that follow.
func (b *bench) press(replicas ...int) (releases []Release) {
	b.drain()
	for _, replica := range replicas {
		b.Press(b.now, replica, []uint64{1, 1, 99})
	}
	for _, action := range b.actions {
		if release, ok := action.(Release); ok {
			releases = append(releases, release)
		}
	}
	return releases
}

func (b *bench) giveUp() {
	b.Helper()
	b.until(63 * time.Second)
	if got := b.press(0, 1); !slices.Equal(got, []Release{{Poll: 1, Left: 3}}) {
		b.Fatalf("two replicas pressed, and the releases are %v", got)
	}
}

func TestAGatewayGivesWayOnlyWhenItMust(t *testing.T) {
	for name, setUp := range map[string]func(*bench) (replicas []int){
		"before the close": func(b *bench) []int {
			b.until(time.Minute - 1)
			return []int{0, 1, 2}
		},
		"on words from before the close": func(b *bench) []int {
			b.until(time.Minute - 1)
			b.press(0)
			b.until(time.Minute)
			return []int{1}
		},
		"on one replica's word": func(b *bench) []int {
			b.until(63 * time.Second)
			return []int{0, 0, 0}
		},
		"on a word that is stale": func(b *bench) []int {
			b.until(63 * time.Second)
			b.press(0)
			b.until(63*time.Second + pressLife)
			return []int{1}
		},
		"with processors to spare": func(b *bench) []int {
			b.until(63 * time.Second)
			for b.holdsBack() {
				b.Starved(b.now, false)
			}
			return []int{0, 1, 2}
		},
		"with all its ballots in batches": func(b *bench) []int {
			b.certify(b.last())
			b.until(63 * time.Second)
			return []int{0, 1, 2}
		},
		"with a line that is moving": func(b *bench) []int {
			b.until(62 * time.Second)
			b.prepared(b.last())
			return []int{0, 1, 2}
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := swamped(t)
			if got := b.press(setUp(b)...); got != nil {
				t.Errorf("it released %v", got)
			}
		})
	}
}

func TestALineThatIsGivenUpTakesNoMoreWork(t *testing.T) {
	b := swamped(t)
	b.giveUp()
	if again := b.press(0, 1, 2); again != nil {
		t.Errorf("it released again: %v", again)
	}
	b.prepared(b.last())
	b.expect()
	if b.Drop(b.now, 1) {
		t.Fatal("it forgot its voters before the seal was proved")
	}
	b.LookedUp(b.now, 1, &evidence.Fates{Ended: true, Sealed: new(api.Sealed)}, nil)
	if got := b.drain(); len(got) < 3 || !slices.Equal(got[:3], []string{"1 NotCounted", "2 NotCounted", "3 NotCounted"}) {
		t.Errorf("those who were in line are told %q", got)
	}
}

func TestABatchThatIsAtTheLedgerOutlivesItsLine(t *testing.T) {
	b := swamped(t)
	first := b.last()
	b.certify(first)
	b.until(time.Second) // the worker has the other two
	b.cast(4)
	b.until(63 * time.Second)
	if got := b.press(0, 1); !slices.Equal(got, []Release{{Poll: 1, Left: 4}}) {
		t.Fatalf("the releases are %v", got)
	}
	b.drain()
	b.Submitted(b.now, first, b.logged([]uint32{1}), nil)
	b.expect("1 receipt")
}

// If another gateway has failed, replicas do not seal a poll while one lists tickets for it.
func TestALineThatIsGivenUpListsNoTickets(t *testing.T) {
	b := swamped(t)
	b.until(62 * time.Second)
	b.castWithTicket(4)
	if got := b.press(0, 1); !slices.Equal(got, []Release{{Poll: 1, Left: 4}}) {
		t.Fatalf("the releases are %v", got)
	}
	if got := b.drain(); !slices.Contains(got, "tickets false") {
		t.Errorf("it will never serve that voter, and keeps the seal waiting: %q", got)
	}
	b.castWithTicket(5)
	b.expect()
}

// Its one ballot is with the ledger, and a copy that stood by has just been counted through another gateway.
func TestBugACopyThatWasCountedHasALineGivenUp(t *testing.T) {
	b := newBench(t, Config{Capacity: 10_000, Workers: 1, Witnesses: 2})
	b.cast(1)
	b.drain()
	b.certify(b.last())
	b.until(59 * time.Second)
	b.Starved(b.now, true)
	b.admit(1, &Ballot{Serial: 2, Weight: 1, Digest: digest(2, 0), Copy: true})
	b.until(63 * time.Second)
	b.LookedUp(b.now, 1, b.logged([]uint32{2}), nil)
	if got := b.press(0, 1); got != nil {
		t.Errorf("nothing waits for its processors, and it released %v", got)
	}
}
