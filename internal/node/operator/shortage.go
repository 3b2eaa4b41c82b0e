package operator

import (
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/host"
)

// Work that took starvedStretch times its processor time was starved, which is remembered for starvedMemory.
const starvedStretch, starvedMemory = 3, 5 * time.Second

// A shortage knows whether other programs keep this operator's dealings from the processors. Its own scheduler puts
// dealings before the preparing of shares, but only this does so among the operators and nodes of one machine.
// The zero value is ready.
type shortage struct{ last atomic.Pointer[time.Time] }

// watch runs work that waits for nothing but a processor.
func (s *shortage) watch(work func()) {
	began, used := time.Now(), host.CPUTime()
	work()
	s.note(time.Since(began), host.CPUTime()-used)
}

func (s *shortage) note(took, used time.Duration) {
	if took > starvedStretch*used {
		s.last.Store(new(time.Now()))
	}
}

func (s *shortage) lately() bool {
	last := s.last.Load()
	return last != nil && time.Since(*last) < starvedMemory
}
