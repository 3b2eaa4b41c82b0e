package operator

// In a rush a poll may wait long for its total, so seats take turns to look beyond the watch. But a rush is only the watched
// replica's word, and that may be hiding the totals. So only looks that find nothing are rationed.

import (
	"sync"

	"golang.org/x/time/rate"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
)

// looksPerFind lets the search spread to all hidden totals, though some looks go to the liar. It dies out where most polls truly wait.
const looksPerFind = 2

// looks is safe for concurrent use.
type looks struct {
	turns *rate.Limiter
	// refused has the jobs whose seats have had to wait for a turn.
	refused sync.Map
}

func (l *looks) may(job uint64) bool {
	if l.turns.Allow() {
		return true
	}
	l.refused.Store(job, nil)
	return false
}

// lookFurther follows a look that has found a total.
func (s *seats) lookFurther() {
	left := looksPerFind
	for job := range s.looks.refused.Range {
		if _, ours := s.looks.refused.LoadAndDelete(job); !ours {
			continue
		}
		if d := s.driverOf(job.(uint64)); d != nil && s.proved(job.(uint64)).GetStage() == api.Stage_STAGE_VOTING {
			d.step(seat.Look{})
			if left--; left == 0 {
				return
			}
		}
	}
}
