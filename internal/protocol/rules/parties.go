package rules

// Edition 5 lets the keepers name themselves, and have committees drawn from their own operators alone.
// Otherwise any party with coins for a few stakes could take every seat of a small network (journal/parties.md).

import (
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// knows reports whether the edition in force has all of some settings. Earlier builds could not have encoded the others again.
func (s *State) knows(settings genesis.Settings, text string) bool {
	return settings.Text() == text && (s.edition >= FifthEdition || !settings.NeedsFifthEdition())
}

// dismissOutsiders has the operators leave whom the settings no longer admit. It runs
// at the start of the entry after a change, since a charter's leaf must end its own.
func (s *State) dismissOutsiders() {
	if s.roster.vetted || !s.settings.PartiesOnly {
		return
	}
	s.roster.vetted = true
	for _, identity := range distinct(slices.Collect(maps.Keys(s.operators))) {
		if op := s.operators[identity]; !s.settings.Admits(op.Identity) {
			// Audits let only an absent operator's record change without its signature. Its next heartbeat makes it present again.
			s.beginLeaving(op, true)
		}
	}
}

// planName records what an operator calls itself. Nobody vouches for that.
func (s *State) planName(identity []byte, register *api.Register) (plan, error) {
	old, err := s.registered(identity)
	if err != nil {
		return plan{}, err
	}
	if register.Key != nil || register.Stake != 0 { // draws copy the write that brought a key, and audits of 3.1 check it
		return refuse(api.Reason_REASON_MALFORMED, "a name comes with no key and no stake")
	}
	if err := genesis.CheckName(register.Name); err != nil {
		return refuse(api.Reason_REASON_MALFORMED, "%v", err)
	}
	if register.Name == old.Name {
		return will(0, func() {}), nil
	}
	return s.charging(will(0, func() { s.amend(old, func(op *api.Operator) { op.Name = register.Name }) }), identity, 0, "a name")
}
