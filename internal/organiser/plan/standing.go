package plan

import (
	"cmp"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// An Electorate is a standing roll at one revision. Its Crowds leave out those who have left, whom the ledger cannot tell from the rest.
type Electorate struct {
	Roll     *api.VoterRoll
	Crowds   organising.Crowds
	Decimals count.Decimals
	// Present are those of them who are at a meeting, or represented there.
	Present organising.Size
	// Proxies is how many are held, until ProxiesEndMs.
	Proxies      int
	ProxiesEndMs int64
}

// ProxyWarning is for a new poll that may not be the meeting's. It is empty if no proxy is held.
func (e Electorate) ProxyWarning() string {
	if e.Proxies == 0 {
		return ""
	}
	return fmt.Sprintf("Proxies are held for %s. Until the meeting ends, their holders vote for them in this poll too.", display.Count(e.Proxies, "member"))
}

// SpecOn is [Poll.Spec] for a standing roll.
func (p *Poll) SpecOn(e Electorate) (*api.JobSpec, error) {
	var used []uint32
	if !p.Ungrouped {
		used = Dividing(e.Roll.Breakdowns)
	}
	spec, err := p.specOn(e, used)
	if voters := e.Crowds.Size().Voters; voters < spec.GetMinBallots() {
		return nil, fmt.Errorf("the poll could only fail: it needs %d ballots, and the roll's members number %d", spec.MinBallots, voters)
	}
	return spec, err
}

// specOn gives results by the breakdowns that are used.
func (p Poll) specOn(e Electorate, used []uint32) (*api.JobSpec, error) {
	size := e.Crowds.Size()
	if p.checkedIn = e.Present.Weight; p.Unweighted {
		size.Weight, p.checkedIn, e.Decimals = uint64(size.Voters), uint64(e.Present.Voters), 0
	}
	spare := organising.StandingSpare(size.Voters, e.Roll.Size)
	spec, err := p.sized(size, or(p.Spare, spare), e.Decimals)
	if err != nil {
		return nil, err
	}
	spec.MinBallots = organising.WithDefaults(new(client.Genesis), spec).MinBallots // while the spec still has the roll's size
	spec.Roll, spec.RollRevision, spec.RollSize, spec.Registrar = e.Roll.Id, e.Roll.Revision, 0, e.Roll.Registrar
	spec.Breakdowns, spec.WeightDecimals, spec.Unweighted = e.Roll.Breakdowns, uint32(e.Decimals), p.Unweighted
	if spec.UsedBreakdowns = used; used == nil {
		spec.GroupMinimum, spec.CellMinimum = 0, 0
	}
	return spec, cmp.Or(p.describe(spec), checkRanked(spec, size))
}

// CheckWeightsOn is [Poll.CheckWeights] for a standing roll.
func (p *Poll) CheckWeightsOn(e Electorate) error {
	if p.VotesMayShow || p.Unweighted {
		return nil
	}
	return organising.RefuseExposed(e.Crowds.Exposed())
}

// Dividing returns the indexes of the breakdowns that have several groups.
func Dividing(breakdowns []*api.Breakdown) (indexes []uint32) {
	for i, breakdown := range breakdowns {
		if len(breakdown.GetGroups()) > 1 {
			indexes = append(indexes, uint32(i))
		}
	}
	return indexes
}
