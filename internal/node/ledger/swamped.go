package ledger

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// A replica serves its peers first. So a ledger that has no time left for its callers goes on
// logging ticks, and its log shows no outage. Replicas therefore tell the leader when they
// are swamped, and it logs the word of k, lest members be blamed for work that was not let in.

const (
	// A message on this topic is a rulespb.Spell with its sender's attestation.
	spellTopic = "swamped"
	spellEvery = time.Second
	// leastSpell is longer than a replica stays swamped after one bad moment.
	leastSpell = 5 * time.Second
	// spellLife is for how long after its end a spell is taken to be going on.
	spellLife = 3 * spellEvery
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
		n.refuseFrom(from, "spell", errNotItsSignature)
		return
	}
	n.spells.put(from, spell)
}

func (n *node) reportSpells(ctx context.Context) {
	var since time.Time // zero unless this replica is swamped
	every(ctx, spellEvery, func() {
		now := n.replica.Now()
		switch {
		case !n.lag.Swamped() || n.whyNotServing() != nil || n.state.Summary().Edition < rules.SecondEdition:
			since = time.Time{}
		case since.IsZero():
			since = now
		case now.Sub(since) >= leastSpell:
			n.tellSpell(&rulespb.Spell{SinceMs: since.UnixMilli(), UntilMs: now.UnixMilli()})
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
