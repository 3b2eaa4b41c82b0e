package rules

import (
	"cmp"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// checkServable refuses, from edition 3, a request that the network could take and then not serve.
func (s *State) checkServable(spec *api.JobSpec, params *bfv.Params) error {
	const invalid = api.Reason_REASON_INVALID_JOB
	switch {
	case spec.Version == 0:
		return Lasting(api.Refuse(invalid, "this network takes only polls of version %d; upgrade the program that asks", records.Version))
	case params.Decrypted > bfv.NarrowSlots && !s.genesis.AllowsWide(s.settings):
		return api.Refuse(invalid, "%s: %d values, where the limit is %d", bfv.TooWide, params.Decrypted, bfv.NarrowSlots)
	}
	return cmp.Or(s.checkGateways(spec), s.checkStandingRoll(spec), s.checkRenewed(), s.checkCommittee(spec))
}

func (s *State) checkGateways(spec *api.JobSpec) error {
	if len(s.settings.Gateways)+len(spec.Gateways) == 0 {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "the network has no gateway and the poll none of its own, so nobody could vote; the keepers must add one")
	}
	return nil
}

// checkSuccession refuses settings that cannot follow those in force.
func (s *State) checkSuccession(next genesis.Settings) error {
	if err := cmp.Or(s.genesis.Roster().CheckShards(next.Shards), next.CheckFollows(s.settings), next.CheckFifth()); err != nil {
		return api.Refuse(api.Reason_REASON_MALFORMED, "%v", err)
	}
	return s.checkWidePolls(s.genesis, next)
}

// checkWidePolls refuses a roster and settings under which an open poll could not have been requested.
func (s *State) checkWidePolls(g *genesis.Genesis, next genesis.Settings) error {
	if g.AllowsWide(next) {
		return nil
	}
	for _, j := range s.agenda.all() {
		if j.params.Version == bfv.V3 && j.params.Decrypted > bfv.NarrowSlots {
			return api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d is open, and needs allow-wide-polls", j.record.Id)
		}
	}
	return nil
}
