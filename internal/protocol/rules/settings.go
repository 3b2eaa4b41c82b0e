package rules

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// Settings returns those that are in force.
func (s *State) Settings() genesis.Settings { return s.settings }

// Amended returns the last change to the settings, or nil if there has been none.
func (s *State) Amended() *rulespb.Amended { return s.amended }

// planAmend takes amendments in the order of their numbers, so none can be replayed.
// Open jobs keep the prices with which they were requested, and before edition 3 the gateways.
func (s *State) planAmend(w *rulespb.Write, amendment *api.Amendment) (plan, error) {
	settings, err := genesis.ParseSettings(amendment.GetSettings())
	last, number := s.amended.GetNumber(), amendment.GetNumber()
	switch {
	case err != nil:
		return refuse(api.Reason_REASON_MALFORMED, "%v", err)
	case !s.knows(settings, amendment.Settings) || (settings.BatchCapacity != 0 && s.edition < SecondEdition),
		settings.NeedsBoxEdition() && s.edition < ThirdEdition:
		return refuse(api.Reason_REASON_MALFORMED, "the settings are not in their one encoding, or have one that this edition does not know")
	case number == last && amendment.Settings == s.amended.GetSettings():
		return plan{outcome: &api.Outcome{Leaf: s.amended.Leaf}}, nil
	case number <= last:
		late := api.Refuse(api.Reason_REASON_TOO_LATE, "these are settings number %d, and number %d is in force; propose them again", number, last)
		return plan{}, &UnlessLoggedError{Name: amendmentName(s.network.ID, amendment), Refusal: late}
	case number > last+1:
		return refuse(api.Reason_REASON_TOO_EARLY, "these are settings number %d, and the next is %d", number, last+1)
	}
	if err := s.checkSuccession(settings); err != nil {
		return plan{}, err
	}
	p := done(0)
	p.commit = func() error {
		p.outcome.Leaf = s.log(&api.Event{Kind: &api.Event_Amended{Amended: amendment}})
		s.putSettings(settings, number, p.outcome.Leaf, s.amended.GetLosses())
		return nil
	}
	if s.edition >= SecondEdition {
		return s.remembering(w, p), nil
	}
	return p, nil
}

func (s *State) putSettings(settings genesis.Settings, number, leaf uint64, losses []*rulespb.Amended_Loss) {
	before := s.settings.Gateways
	s.settings = settings
	s.roster.vetted, s.roster.nextDormantMs = false, 0
	s.noteListings(before)
	s.amended = &rulespb.Amended{Number: number, Settings: settings.Text(), Leaf: leaf, Charter: s.genesis.Charter(), Losses: losses}
	s.changed.amended = s.amended
}
