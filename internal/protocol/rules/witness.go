package rules

// That the ledger saw no fault of its own is no evidence against a member. So from edition 3 a timeout
// looks for a witness: somebody outside the ledger who read the leaf that called for the members' work,
// and then got a word into the log. One is enough, so a lying gateway excuses nobody beside an honest one.

import (
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A callReach is what the log shows of whether a job's members could have answered.
type callReach int

const (
	// callRead means that a member has answered, or that a gateway's beat has read the call.
	callRead callReach = iota
	// callUnread means that nobody has, though after half of the members' time a gateway was in touch, or the ledger was out.
	callUnread
	// callUnknown means that nobody has been in touch. All may be dead, or the ledger cut off from them.
	callUnknown
)

// reachOfCall is for a job at its deadline. The call, a draw or a total, is its last milestone.
func (s *State) reachOfCall(j *openJob, absent []uint32) callReach {
	if s.edition < ThirdEdition || len(absent) < j.params.Members {
		return callRead
	}
	record, reach := j.record, callUnknown
	call := record.Leaves[len(record.Leaves)-1]
	halfway := (max(record.Drawn.TimeMs, record.Closed.GetTimeMs()) + record.DeadlineMs) / 2
	if s.edition >= FourthEdition && s.unserved().Inside(halfway, record.DeadlineMs) > 0 {
		reach = callUnread
	}
	for _, gateway := range records.Gateways(s.settings.Gateways, record.Spec()) {
		for _, run := range s.runs.byGateway[key(gateway.Key)].GetRuns() {
			if run.Beat.LogRead > call {
				return callRead
			}
			if run.Beat.TimeMs > halfway {
				reach = callUnread
			}
		}
	}
	return reach
}
