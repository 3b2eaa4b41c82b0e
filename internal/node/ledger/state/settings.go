package state

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// Settings returns those that are in force. Before Load they are those of the genesis.
func (s *State) Settings() genesis.Settings {
	if settings := s.settings.Load(); settings != nil {
		return *settings
	}
	return s.genesis.Settings
}

// LatelyDropped is [rules.State.LatelyDropped].
func (s *State) LatelyDropped() []*api.GetSettingsResponse_Dropped {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.rules.LatelyDropped()
}

// Amended returns the last change to the settings, or nil.
func (s *State) Amended() *rulespb.Amended {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.rules.Amended()
}

// Quote is the rules' own.
func (s *State) Quote(spec *api.JobSpec, now time.Time) (rules.Quote, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.rules.Quote(spec, now)
}
