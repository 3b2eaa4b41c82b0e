package rules

// An operator that is away is left out of a draw only while those away hold no more than half
// of the stake, which bounds what replicas can do by lying about who is away. So from edition 3
// two more rules keep polls from being sold a dead committee.

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// dormantAfter is a multiple of the silence after which an operator is away: by default, three days.
	// To keep a live one out for so long, the leaders must refuse its every heartbeat, in public.
	dormantAfter = 3 * 24 * firstAside

	// A request is refused if more than a few of so many trial draws have too few members present.
	trialDraws, badDrawsAllowed = 64, 3
)

// retireAbsent takes those who have been away for days out of the registry.
func (s *State) retireAbsent() {
	now, limit := s.step.now, cmp.Or(s.settings.DormantAfterMs, dormantAfter*s.genesis.AwayAfterMs)
	if now < s.roster.nextDormantMs {
		return
	}
	s.roster.nextDormantMs = now + limit
	for _, identity := range distinct(slices.Collect(maps.Keys(s.operators))) {
		switch op := s.operators[identity]; {
		case !op.Away || op.Dormant:
		case now < op.AwaySinceMs+limit:
			s.roster.nextDormantMs = min(s.roster.nextDormantMs, op.AwaySinceMs+limit)
		default:
			s.amend(op, func(op *api.Operator) { op.Dormant = true })
		}
	}
}

// checkCommittee refuses a request for which a committee that can work is unlikely to be drawn.
func (s *State) checkCommittee(spec *api.JobSpec) error {
	registry := s.registryFor(spec).drawn
	eligible := registry.Eligible()
	if s.someCannotServe(spec) && (eligible < int(spec.Committee) || s.badDraws(registry, spec) > badDrawsAllowed) {
		return api.Refuse(api.Reason_REASON_NETWORK_FULL,
			"a contest, or a majority of those present or of the roll, needs operators of version 4, and %d have yet to upgrade; ask for a smaller committee, or wait for them", s.roster.outdated)
	}
	if eligible < int(spec.Committee) {
		return api.Refuse(api.Reason_REASON_NETWORK_FULL, "only %d operators can be drawn, for a committee of %d; ask for a smaller one, or wait for more", eligible, spec.Committee)
	}
	if s.roster.away == 0 {
		return nil
	}
	if bad := s.badDraws(registry, spec); bad > badDrawsAllowed {
		return api.Refuse(api.Reason_REASON_NETWORK_FULL,
			"operators with over half of the stake are away, and %d of %d trial committees had fewer than %d members present; wait for them to return", bad, trialDraws, spec.Threshold)
	}
	return nil
}

// badDraws counts the trial committees that have too few members who could work.
func (s *State) badDraws(registry *records.Registry, spec *api.JobSpec) (bad int) {
	for trial := range uint32(trialDraws) {
		committee, _ := registry.Draw(&api.Requested{Spec: spec}, &api.Beacon{Signature: binary.BigEndian.AppendUint32(nil, trial)})
		present := slices.DeleteFunc(committee, func(identity []byte) bool {
			return s.Operator(identity).Away || !canServe(s.Operator(identity), spec)
		})
		if len(present) < int(spec.Threshold) {
			bad++
		}
	}
	return bad
}
