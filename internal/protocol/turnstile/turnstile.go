// Package turnstile keeps a node from checking more of a poll's dealings or shares than the poll can use.
package turnstile

import (
	"cmp"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
)

// A Turnstile lets through only as many of a job's dealings or shares as the job
// can still use, and one at a time from each member. The rest wait, and are
// usually refused as too late without having cost a proof's check or a blob.
//
// The zero value is ready.
type Turnstile struct {
	mu     sync.Mutex
	rounds map[Round]*inside
	// distrusted has the operators that have sent a bad proof to this process.
	// They keep nobody waiting.
	distrusted map[string]bool
}

const fewRounds = 8

// A Round is the collection of one job's dealings, anchors or shares.
type Round struct {
	Job   uint64
	Stage api.Stage
}

// A Claim is one member's wish to have its work checked.
type Claim struct {
	Round
	operator  string
	member    int
	threshold int
	// accepted has the members whose work the job already has.
	accepted []int
}

type inside struct {
	stays    map[int]*stay // by member
	someLeft chan struct{}
}

// A stay is from one Enter to its Leave.
type stay struct {
	operator string
	doubted  bool
}

// A Wait is one caller's memory of whom it has waited for. It waits for each member only once, so none can
// keep it out by coming again and again with work that is never taken. The zero value is ready.
type Wait struct{ behind map[int]*stay }

// countsOn reports whether this is the first stay of a member that the caller has met.
func (w *Wait) countsOn(member int, s *stay) bool {
	if w.behind == nil {
		w.behind = map[int]*stay{}
	}
	w.behind[member] = cmp.Or(w.behind[member], s)
	return w.behind[member] == s
}

// Enter returns nil if the claim may go on, and Leave must then be called.
// Otherwise it returns a channel that is closed when it is worth asking again.
func (t *Turnstile) Enter(c Claim) <-chan struct{} { return t.EnterAfter(c, new(Wait)) }

// EnterAfter is [Turnstile.Enter] for a caller that gives the same Wait each time that it asks.
func (t *Turnstile) EnterAfter(c Claim, w *Wait) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	in := t.rounds[c.Round]
	if in == nil {
		if t.rounds == nil {
			t.rounds = map[Round]*inside{}
		}
		in = &inside{stays: map[int]*stay{}, someLeft: make(chan struct{})}
		t.rounds[c.Round] = in
	}
	promising := 0
	for member, s := range in.stays {
		if member == c.member {
			return in.someLeft
		}
		if !s.doubted && !t.distrusted[s.operator] && !slices.Contains(c.accepted, member) && w.countsOn(member, s) {
			promising++
		}
	}
	if promising > 0 && len(c.accepted)+promising >= c.threshold {
		return in.someLeft
	}
	in.stays[c.member] = &stay{operator: c.operator}
	return nil
}

// Leave lets those who wait for the round ask again.
func (t *Turnstile) Leave(c Claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	in := t.rounds[c.Round]
	in.wake()
	if delete(in.stays, c.member); len(in.stays) == 0 {
		delete(t.rounds, c.Round)
	}
}

// Doubt has a claim that is inside keep no other member waiting, since its work may never be taken.
func (t *Turnstile) Doubt(c Claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if in := t.rounds[c.Round]; !in.stays[c.member].doubted {
		in.stays[c.member].doubted = true
		in.wake()
	}
}

func (in *inside) wake() {
	close(in.someLeft)
	in.someLeft = make(chan struct{})
}

// Crowded reports whether so many jobs have work here that more would slow them all.
func (t *Turnstile) Crowded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.rounds) > fewRounds
}

// Trusts reports whether an operator has sent no bad proof.
func (t *Turnstile) Trusts(operator string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.distrusted[operator]
}

// Distrust notes that an operator has sent one.
func (t *Turnstile) Distrust(operator string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.distrusted == nil {
		t.distrusted = map[string]bool{}
	}
	t.distrusted[operator] = true
}

// ClaimOf describes a member's write that the rules have let pass, so that its job has reached the stage.
func ClaimOf(record *api.Job, signer []byte, w *api.Write) Claim {
	c := Claim{Round: RoundOf(w), operator: string(signer)}
	c.threshold, c.member = int(record.Spec().Threshold), record.MemberNumber(signer)
	switch c.Stage {
	case api.Stage_STAGE_KEYGEN:
		c.accepted = MembersOf(record.Dealings)
	case api.Stage_STAGE_VOTING:
		c.accepted, c.threshold = MembersOf(record.Anchors), len(record.Drawn.Committee)
	default:
		c.accepted = MembersOf(record.Shares)
	}
	return c
}

// RoundOf returns that of a dealing, an anchor or a share.
func RoundOf(w *api.Write) Round {
	switch {
	case w.GetDeal() != nil:
		return Round{w.GetDeal().Job, api.Stage_STAGE_KEYGEN}
	case w.GetSetAnchor() != nil:
		return Round{w.GetSetAnchor().Job, api.Stage_STAGE_VOTING}
	}
	return Round{w.GetGiveShare().GetJob(), api.Stage_STAGE_DECRYPTING}
}

// MembersOf returns the numbers of those who have done some work.
func MembersOf[W interface{ GetMember() uint32 }](work []W) []int {
	members := make([]int, len(work))
	for i, w := range work {
		members[i] = int(w.GetMember())
	}
	return members
}
