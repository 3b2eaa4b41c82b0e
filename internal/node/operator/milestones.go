package operator

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// milestones has the leaves that one stream has proved of an operator's open jobs, so that each is sent and checked
// once. It ends with its stream: a replica that has lost its history must restart, and so cannot join two logs' leaves.
type milestones struct {
	network  *evidence.Network
	operator []byte
	byJob    map[uint64][]evidence.Event
}

func newMilestones(network *evidence.Network, operator []byte) *milestones {
	return &milestones{network: network, operator: operator, byJob: map[uint64][]evidence.Event{}}
}

// add is [evidence.Network.Job] for a proof that may leave out the leaves that earlier ones had.
func (m *milestones) add(id uint64, proof *api.LogProof) (*api.Job, error) {
	fresh, err := m.network.Events(proof)
	if err != nil {
		return nil, err
	}
	earlier := slices.DeleteFunc(slices.Clone(m.byJob[id]), func(e evidence.Event) bool { return len(fresh) > 0 && e.Index >= fresh[0].Index })
	bound := slices.ContainsFunc(earlier, func(e evidence.Event) bool { return e.GetDrawn() != nil })
	events := append(earlier, fresh...)
	record, err := evidence.ReadRecord(id, events)
	if err == nil && !bound {
		_, err = m.network.Bind(record)
	}
	if err != nil {
		return nil, err
	}
	if m.byJob[id] = events; record.Stage.Final() || record.MemberNumber(m.operator) == 0 {
		delete(m.byJob, id)
	}
	return record, nil
}
