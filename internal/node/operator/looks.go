package operator

// In a rush a poll may wait long for its total, so seats take turns to look beyond the watch. But a rush is only the watched
// replica's word, and that may be hiding the totals. So only looks that find nothing are rationed.

import (
	"context"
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

// glance asks for no proof in a rush, when most looks find their polls still in line. A proof of that
// would show no more than the replica's word does, since the log may always have gone further.
func (w *worker) glance(ctx context.Context, task seat.Action) (news seat.News, unchanged bool) {
	proved := w.proved(w.id)
	if task.Stage != api.Stage_STAGE_UNSPECIFIED || proved.GetStage() != api.Stage_STAGE_VOTING || !w.ledger.Pool.Rush.Load() {
		return news, false
	}
	response, err := w.ledger.GetJob(ctx, &api.GetJobRequest{Id: w.id})
	if job := response.GetJob(); err != nil || job.GetStage() != proved.Stage || len(job.Moves) != len(proved.Moves) {
		return news, false
	}
	return w.take(seat.News{Heard: response.Job, Proved: proved}, nil), true
}
