package admin

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// A Scope registers the metrics of a part of a node that may be built anew.
type Scope struct {
	prometheus.Registerer

	mu   sync.Mutex
	held []prometheus.Collector
}

// NewScope returns one that registers with parent, which may be nil.
func NewScope(parent prometheus.Registerer) *Scope {
	return &Scope{Registerer: prometheus.WrapRegistererWith(nil, parent)}
}

func (s *Scope) Register(collector prometheus.Collector) error {
	if err := s.Registerer.Register(collector); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = append(s.held, collector)
	return nil
}

func (s *Scope) MustRegister(collectors ...prometheus.Collector) {
	prometheus.WrapRegistererWith(nil, s).MustRegister(collectors...) // which calls Register
}

// Clear unregisters them all, so that the part's successor can take their names.
func (s *Scope) Clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, collector := range s.held {
		s.Unregister(collector)
	}
	s.held = nil
}
