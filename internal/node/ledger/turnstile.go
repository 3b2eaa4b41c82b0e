package ledger

import (
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
)

// A turnstile lets through only as many of a job's dealings or shares as the job
// can still use, and one at a time from each member. The rest wait, and are
// usually refused as too late without having cost a proof's check or a blob.
//
// The zero value is ready.
type turnstile struct {
	mu     sync.Mutex
	rounds map[round]*inside
	// distrusted has the operators that have sent a bad proof to this process.
	// They keep nobody waiting.
	distrusted map[string]bool
}

const fewRounds = 8

// A round is the collection of one job's dealings, anchors or shares.
type round struct {
	job   uint64
	stage api.Stage
}

type claim struct {
	round
	operator  string
	member    int
	threshold int
	// accepted has the members whose work the job already has.
	accepted []int
}

type inside struct {
	operators map[int]string // by member
	someLeft  chan struct{}
}

// enter returns nil if the claim may go on, and leave must then be called.
// Otherwise it returns a channel that is closed when it is worth asking again.
func (t *turnstile) enter(c claim) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	in := t.rounds[c.round]
	if in == nil {
		if t.rounds == nil {
			t.rounds = map[round]*inside{}
		}
		in = &inside{operators: map[int]string{}, someLeft: make(chan struct{})}
		t.rounds[c.round] = in
	}
	promising := 0
	for member, operator := range in.operators {
		if member == c.member {
			return in.someLeft
		}
		if !t.distrusted[operator] && !slices.Contains(c.accepted, member) {
			promising++
		}
	}
	if promising > 0 && len(c.accepted)+promising >= c.threshold {
		return in.someLeft
	}
	in.operators[c.member] = c.operator
	return nil
}

func (t *turnstile) leave(c claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	in := t.rounds[c.round]
	close(in.someLeft)
	in.someLeft = make(chan struct{})
	if delete(in.operators, c.member); len(in.operators) == 0 {
		delete(t.rounds, c.round)
	}
}

// crowded reports whether so many jobs have work here that more would slow them all.
func (t *turnstile) crowded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.rounds) > fewRounds
}

func (t *turnstile) trusts(operator string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.distrusted[operator]
}

func (t *turnstile) distrust(operator string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.distrusted == nil {
		t.distrusted = map[string]bool{}
	}
	t.distrusted[operator] = true
}
