package evidence

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// ReadOn returns a proved record with the milestones that follow it, and leaves the one that it is given as it was.
// Each proof may be under a checkpoint of its own, and may repeat leaves that the record has.
// The order is checked as by [ReadRecord]. journal/boxes-tell-members.md says why that is as safe as one checkpoint.
func (n *Network) ReadOn(record *api.Job, proofs ...*api.LogProof) (*api.Job, error) {
	var fresh []Event
	for _, proof := range proofs {
		events, err := n.Events(proof)
		if err != nil {
			return nil, err
		}
		fresh = append(fresh, slices.DeleteFunc(events, func(e Event) bool { return slices.Contains(record.Leaves, e.Index) })...)
	}
	return readInto(CopyRecord(record), fresh)
}

// CopyRecord shares the parts of a record that milestones give. More can be added to the copy.
func CopyRecord(r *api.Job) *api.Job {
	return &api.Job{
		Id: r.Id, Stage: r.Stage, Edition: r.Edition, Leaves: slices.Clip(r.Leaves), Turnout: r.Turnout, Dealings: r.Dealings, Shares: r.Shares,
		Requested: r.Requested, Drawn: r.Drawn, Keyed: r.Keyed, Carried: r.Carried, Moves: slices.Clip(r.Moves), Sealed: r.Sealed, Closed: r.Closed,
		Final: r.Final, Payment: r.Payment, GatewaysServed: r.GatewaysServed, VotersLeft: r.VotersLeft,
	}
}
