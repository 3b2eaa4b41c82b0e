package watch

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// moved has, for each operator, those of its open jobs whose close has been moved.
type moved map[string]map[uint64]bool

func (m moved) note(job *api.Job) {
	if len(job.Moves) == 0 {
		return
	}
	for _, member := range job.Drawn.Committee {
		switch operator := string(member.Operator); {
		case job.Stage.Final():
			if delete(m[operator], job.Id); len(m[operator]) == 0 {
				delete(m, operator)
			}
		case m[operator] == nil:
			m[operator] = map[uint64]bool{job.Id: true}
		default:
			m[operator][job.Id] = true
		}
	}
}

// Moves returns the last move of each of an operator's open jobs that now closes by some time.
// If they are more than [records.MaxMovesHinted], each call leaves out others.
func (h *Hub) Moves(operator []byte, byMs int64) (moves []*api.Move) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for id := range h.moved[string(operator)] {
		if job := h.open[id].Job; job.ClosesMs() <= byMs && len(moves) < records.MaxMovesHinted {
			moves = append(moves, &api.Move{Job: id, Number: uint32(len(job.Moves)), ClosesMs: job.ClosesMs()})
		}
	}
	return moves
}
