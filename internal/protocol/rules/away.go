package rules

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// planHeartbeat has something to do only for an operator that is away, whose time
// aside is over, or that has changed its edition. Nothing else makes one present again.
func (s *State) planHeartbeat(identity []byte, heartbeat *api.Heartbeat, now int64) (plan, error) {
	op, err := s.registered(identity)
	switch {
	case err != nil:
		return plan{}, err
	case s.edition >= ThirdEdition && heartbeat.GetLatestEdition() < ThirdEdition:
		return refuse(api.Reason_REASON_MALFORMED, "the network follows edition %d of the rules; upgrade this operator", s.edition)
	case !op.Away && op.AsideUntilMs != 0 && op.AsideUntilMs <= now:
		return will(0, func() { s.setAside(copyOperator(op), 0) }), nil
	case !op.Away && s.editionAfter(op, heartbeat, now) == op.Edition:
		return done(0), nil
	}
	return will(0, func() {
		s.amend(op, func(op *api.Operator) {
			edition := s.editionAfter(op, heartbeat, s.step.now)
			if edition < op.Edition {
				op.EditionFellMs = s.step.now
			}
			if op.Edition = edition; op.Away {
				op.Away, op.Dormant, op.PresentSinceMs = false, false, s.step.now
			}
		})
	}), nil
}

// editionAfter returns what an operator's record says of its edition after a heartbeat. Those
// are free, and can be replayed, so one that has fallen must wait before it rises again.
func (s *State) editionAfter(op *api.Operator, heartbeat *api.Heartbeat, now int64) uint32 {
	switch said := min(heartbeat.GetLatestEdition(), s.edition); {
	case said < FifthEdition:
		return 0
	case said > op.Edition && op.EditionFellMs != 0 && now < op.EditionFellMs+s.genesis.AwayAfterMs:
		return op.Edition
	default:
		return said
	}
}

// canServe reports whether an operator's build can read a request.
func canServe(op *api.Operator, spec *api.JobSpec) bool {
	return spec.Version < records.LatestVersion || op.Edition >= FifthEdition
}

// planAway marks the operators that k replicas have lately found silent. Those
// that are away already, or are not registered, are passed over.
func (s *State) planAway(away *rulespb.Away, now int64) (plan, error) {
	// An old silence could be kept, and used when it suits a draw.
	life := s.genesis.AwayAfterMs / 2
	for _, silence := range away.GetSilences() {
		if until := silence.GetUntilMs(); until < now-life || until > now+life {
			return refuse(api.Reason_REASON_EXPIRED, "a silence is dated %s, and ledger time is %s", clock(until), clock(now))
		}
	}
	return will(0, func() {
		for _, identity := range Attested(s.withoutReturns(away.GetSilences()), s.genesis.Attesters()) {
			s.amend(s.Operator(identity), func(op *api.Operator) {
				op.Away = true
				if s.edition >= ThirdEdition {
					op.AwaySinceMs = s.step.now
				}
			})
		}
	}), nil
}

// withoutReturns keeps of each silence the operators that have been present since before it ended.
func (s *State) withoutReturns(silences []*rulespb.Silence) (kept []*rulespb.Silence) {
	for _, silence := range silences {
		still := new(rulespb.Silence)
		for _, identity := range silence.GetOperators() {
			if op := s.Operator(identity); isRegistered(op) && !op.Away && op.PresentSinceMs <= silence.UntilMs {
				still.Operators = append(still.Operators, identity)
			}
		}
		kept = append(kept, still)
	}
	return kept
}

// Attested returns the operators that at least k of the silences name, each once.
func Attested(silences []*rulespb.Silence, k int) (operators [][]byte) {
	counts := map[string]int{}
	for _, silence := range silences {
		named := map[string]bool{}
		for _, identity := range silence.GetOperators() {
			if named[string(identity)] {
				continue
			}
			named[string(identity)] = true
			counts[string(identity)]++
			if counts[string(identity)] == max(k, 1) {
				operators = append(operators, identity)
			}
		}
	}
	return operators
}
