package rules

import "github.com/quorumglass/quorumglass/api"

// longLine is how many requests may wait for their draws, for each open shard, before the next must agree to wait
// for longer than the genesis says. A whole network on one core drew 150 in the default two minutes.
const longLine = 96

// lineRoom is how many more requests will be taken that have no draw window of their own.
func (s *State) lineRoom() int { return longLine*len(s.openShards()) - len(s.drawing) }

// checkLine refuses a poll that might be charged, and then fail undrawn.
func (s *State) checkLine(spec *api.JobSpec) error {
	if s.edition < FifthEdition || spec.DrawWindowMs != 0 || s.lineRoom() > 0 {
		return nil
	}
	return api.Refuse(api.Reason_REASON_NETWORK_FULL,
		"%d polls are waiting for their committees; try again, with a draw window in the request or once they have them", len(s.drawing))
}
