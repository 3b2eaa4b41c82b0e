package rules

import (
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// carryAll is called when edition 3 has just begun. The polls that are not sealed go on in it.
func (s *State) carryAll() {
	for _, id := range slices.Sorted(maps.Keys(s.open)) {
		if j := s.open[id]; j.record.Sealed == nil {
			s.carry(j)
		}
	}
	for _, op := range s.operators {
		if op.Away {
			op = copyOperator(op)
			op.AwaySinceMs = s.step.now
			s.putOperator(op)
		}
	}
}

func (s *State) carry(j *openJob) {
	s.dismiss(j)
	record := s.edit(j)
	record.Carried, record.Holds = &api.Carried{TimeMs: s.step.now}, nil
	s.logMilestone(j, &api.Event{Kind: &api.Event_Carried{Carried: record.Carried}})
	if record.Keyed == nil {
		// Its members may take days to upgrade.
		record.DeadlineMs = record.ClosesMs()
	} else {
		j.awaitRows()
	}
	s.admit(j)
}

// awaitsOldKeys reports whether a poll of version 2 has yet to pin its members' keys. It cannot use those of version 3.
func (s *State) awaitsOldKeys() bool {
	for _, j := range s.drawing {
		if j.record.Carried != nil {
			return true
		}
	}
	return false
}
