package ledger

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A replica serves its peers first. So a ledger that has no time left for its callers goes on
// logging ticks, and its log shows no outage. Replicas therefore tell the leader when they
// serve nobody, and it logs the word of k, lest members be blamed for work that was not let in.
//
// To be swamped is not enough for that: a busy replica may serve every member at once, and a dead
// committee must then be named. So it sends an errand of its own the way of a member's work, and
// vouches only for time in which every errand took so long that it is out of touch, or in which a
// rush of shares stood in a [backlog.Jam].

const (
	// A message on this topic is a rulespb.Spell with its sender's attestation.
	spellTopic = "swamped"
	spellEvery = time.Second
	// leastSpell is the time for which a member must be live to be owed its place.
	leastSpell = 5 * time.Second
	// spellLife is for how long after its end a spell is taken to be going on.
	spellLife = touchTimeout + 3*spellEvery
)

// spells has the latest of each replica, by its place. It is safe for concurrent use.
type spells struct {
	mu     sync.Mutex
	latest map[int]*rulespb.Spell
}

func (s *spells) put(replica int, spell *rulespb.Spell) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil {
		s.latest = map[int]*rulespb.Spell{}
	}
	s.latest[replica] = spell
}

// longest returns the k that began first of those that are going on, or nil if there are fewer.
func (s *spells) longest(k int, now time.Time) []*rulespb.Spell {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.latest, func(_ int, spell *rulespb.Spell) bool { return spell.UntilMs < now.Add(-spellLife).UnixMilli() })
	if len(s.latest) < k {
		return nil
	}
	return slices.SortedFunc(maps.Values(s.latest), func(a, b *rulespb.Spell) int { return cmp.Compare(a.SinceMs, b.SinceMs) })[:k]
}

func (n *node) hearSpell(from int, data []byte) {
	const mostBytes = 256
	spell := new(rulespb.Spell)
	if len(data) > mostBytes || wire.UnmarshalKnown(data, spell) != nil {
		return
	}
	if int(spell.Attestation.GetReplica()) != from+1 || !n.checker.Holds(n.checker.SpellStatement(spell), spell.Attestation) {
		n.refuseFrom(from, faultySpell, errNotItsSignature)
		return
	}
	n.spells.put(from, spell)
}

// A stall follows a replica's errands. It is safe for concurrent use.
type stall struct {
	mu sync.Mutex
	// since is when the first of an unbroken run of errands set out, of which none has
	// come back in time. All before slowUntil were slow; the one that began then is still out.
	since, slowUntil time.Time
}

func (s *stall) setOut(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.slowUntil = now
	if s.since.IsZero() {
		s.since = now
	}
}

// cameBack reports whether the errand was in time.
func (s *stall) cameBack(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.slowUntil) >= touchTimeout {
		return false
	}
	s.since, s.slowUntil = time.Time{}, time.Time{}
	return true
}

// spell returns the time in which nobody is known to have been served, or nil if that is short.
func (s *stall) spell(now time.Time) *rulespb.Spell {
	s.mu.Lock()
	defer s.mu.Unlock()
	until := s.slowUntil
	if now.Sub(until) >= touchTimeout {
		until = now
	}
	return spellOf(s.since, until)
}

// spellOf returns nil for a time that is short, or has not begun.
func spellOf(since, until time.Time) *rulespb.Spell {
	if since.IsZero() || until.Sub(since) < leastSpell {
		return nil
	}
	return &rulespb.Spell{SinceMs: since.UnixMilli(), UntilMs: until.UnixMilli()}
}

// joined returns the time that two spells cover, or the later if there is a gap between them. Either may be nil.
func joined(a, b *rulespb.Spell) *rulespb.Spell {
	switch {
	case a == nil || a.UntilMs < b.GetSinceMs():
		return b
	case b == nil || b.UntilMs < a.SinceMs:
		return a
	}
	return &rulespb.Spell{SinceMs: min(a.SinceMs, b.SinceMs), UntilMs: max(a.UntilMs, b.UntilMs)}
}

// runErrands keeps one out for as long as the replica is swamped, or they come back late.
func (n *node) runErrands(ctx context.Context) {
	every(ctx, spellEvery, func() {
		for stalled := n.lag.Swamped(); stalled && ctx.Err() == nil; {
			n.stall.setOut(n.replica.Now())
			n.runErrand(ctx)
			stalled = !n.stall.cameBack(n.replica.Now())
		}
	})
}

// runErrand waits for all that a member's share waits for, but for its own proof: a turn at the
// door, a processor, and a quorum.
func (n *node) runErrand(ctx context.Context) {
	var door sync.WaitGroup
	for _, rank := range []uint64{0, n.limits.order.Last()} { // as a dealing, and as the last poll's share
		door.Go(func() { n.limits.workers.AwaitTurn(ctx, limit.Key(nil), rank) })
	}
	door.Wait()
	n.pool.Do(ctx, sched.Urgent, func() error { return nil })
	for n.barrier(ctx) != nil && ctx.Err() == nil {
		sleep.For(ctx, touchInterval)
	}
}

func (n *node) reportSpells(ctx context.Context) {
	var jam backlog.Jam
	every(ctx, spellEvery, func() {
		now := n.replica.Now()
		spell := joined(n.stall.spell(now), spellOf(jam.Look(now, n.lag.Swamped(), n.busyJobs())))
		if spell != nil && n.whyNotServing() == nil {
			n.tellSpell(spell)
		}
		attested := n.spells.longest(n.genesis.Attesters(), now)
		if attested != nil && n.leads() {
			ctx, cancel := context.WithTimeout(ctx, spellEvery)
			defer cancel()
			n.propose(ctx, &rulespb.Command{Kind: &rulespb.Command_Swamped{Swamped: &rulespb.Swamped{Spells: attested}}}) // or at the next turn
		}
	})
}

func (n *node) tellSpell(spell *rulespb.Spell) {
	spell.Attestation = n.attest(n.checker.SpellStatement(spell))
	status := n.replica.Status()
	n.spells.put(status.Self, spell)
	if status.Leader >= 0 && status.Leader != status.Self {
		data, _ := proto.Marshal(spell) // it has no text that could be invalid
		n.replica.TellOne(status.Leader, spellTopic, data)
	}
}
