package load

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A replica serves its peers first. So a ledger that has no time left for its callers goes on
// logging ticks, and its log shows no outage. Replicas therefore tell the leader when they
// serve nobody, and it logs the word of k, lest members be blamed for work that was not let in.
//
// To be swamped is not enough for that: a busy replica may serve every member at once, and a dead
// committee must then be named. So it sends a probe of its own the way of a member's work, and
// vouches only for time in which every probe took so long that it is out of touch, or in which a
// rush of shares stood in a [Jam].

const (
	// SpellEvery is how often a [Witness] must be asked.
	SpellEvery = time.Second
	// lateAfter is more than an election takes.
	lateAfter = 2 * time.Second
	// leastSpell is the time for which a member must be live to be owed its place.
	leastSpell = 5 * time.Second
	// spellLife is for how long after its end a spell is taken to be going on.
	spellLife = lateAfter + 3*SpellEvery
)

// A Witness finds the spells in which its replica serves no member. The zero value is ready.
type Witness struct {
	stall stall
	jam   Jam
}

// Probe sends one after another, until one comes back in time or ctx ends. It is for a replica that is swamped.
func (w *Witness) Probe(ctx context.Context, now func() time.Time, probe func(context.Context)) {
	for inTime := false; !inTime && ctx.Err() == nil; inTime = w.stall.cameBack(now()) {
		w.stall.setOut(now())
		probe(ctx)
	}
}

// Spell returns the one that is going on, or nil. It may overlap with Probe, but not with itself.
func (w *Witness) Spell(now time.Time, swamped bool, busy []*api.Job) *rulespb.Spell {
	return joined(w.stall.spell(now), spellOf(w.jam.Look(now, swamped, busy)))
}

// A stall follows a replica's probes. It is safe for concurrent use.
type stall struct {
	mu sync.Mutex
	// since is when the first of an unbroken run of probes set out, of which none has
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

// cameBack reports whether the probe was in time.
func (s *stall) cameBack(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.slowUntil) >= lateAfter {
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
	if now.Sub(until) >= lateAfter {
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

// Spells has the latest of each replica, by its place. It is safe for concurrent use.
type Spells struct {
	mu     sync.Mutex
	latest map[int]*rulespb.Spell
}

// Put takes one whose attestation has been checked.
func (s *Spells) Put(replica int, spell *rulespb.Spell) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil {
		s.latest = map[int]*rulespb.Spell{}
	}
	s.latest[replica] = spell
}

// Longest returns the k that began first of those that are going on, or nil if there are fewer.
func (s *Spells) Longest(k int, now time.Time) []*rulespb.Spell {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.latest, func(_ int, spell *rulespb.Spell) bool { return spell.UntilMs < now.Add(-spellLife).UnixMilli() })
	if len(s.latest) < k {
		return nil
	}
	return slices.SortedFunc(maps.Values(s.latest), func(a, b *rulespb.Spell) int { return cmp.Compare(a.SinceMs, b.SinceMs) })[:k]
}
