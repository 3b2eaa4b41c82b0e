package bfv

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/crypto/powersum"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// A MemberValue is the value of one member's share.
type MemberValue struct {
	Member int
	Value  []byte
}

// Ranges returns the slots that each of a plan's sums decrypts. The plan must be
// one of this job's [Spec.Policy], for at most B voters.
func (p *Params) Ranges(plan *disclosure.Plan) (ranges []SlotRange) {
	for _, sum := range plan.Sums() {
		slots := SlotRange{0, p.CounterSlots}
		if sum.Kind == disclosure.OfPrecinct {
			slots = SlotRange{p.CounterSlots, p.CounterSlots + PowerSlots*int(sum.Ballots)}
		}
		ranges = append(ranges, slots)
	}
	return ranges
}

// Withheld returns the groups that such a plan withholds, by their numbers in a tally.
func (p *Params) Withheld(plan *disclosure.Plan) (withheld []uint32) {
	for _, group := range plan.Withheld() {
		withheld = append(withheld, p.groupNumber(group))
	}
	return withheld
}

// groupNumber counts the groups that come before one in a tally.
func (p *Params) groupNumber(group disclosure.Group) uint32 {
	number := group.Index
	for _, earlier := range p.Uses[:slices.Index(p.Uses, group.Breakdown)] {
		number += p.Breakdowns[earlier]
	}
	return number
}

// Tally returns the [Params.CountsLen] counts from the total's C0 and the values of
// exactly t verified shares. Any t give the same counts. Those of withheld groups are zero.
//
// It is [Params.Recombine] and then [Params.ReadCounts], for a job with no lock.
func (p *Params) Tally(c0 []byte, withheld []uint32, shares []MemberValue) ([]uint64, error) {
	slots, err := p.Recombine(c0, shares, nil)
	if err != nil {
		return nil, err
	}
	return p.ReadCounts(slots, withheld)
}

// ReadCounts turns the slots that [Params.Recombine] gave into the counts of [Params.Tally].
func (p *Params) ReadCounts(slots []uint64, withheld []uint32) ([]uint64, error) {
	if err := p.checkWithheld(withheld); err != nil {
		return nil, err
	}
	want := p.CounterSlots
	if p.Version == V3 {
		want *= 1 + p.tallyGroups() - len(withheld)
	}
	if len(slots) < want || (len(slots) > want && p.Powers == 0) {
		return nil, fmt.Errorf("%w: a total of %d slots, where the counts take %d", ErrMalformed, len(slots), want)
	}
	counts := p.round(slots[:want])
	if p.Version == V2 {
		p.withhold(counts, withheld)
		return counts, nil
	}
	for _, group := range withheld {
		counts = slices.Insert(counts, (1+int(group))*len(p.counters), make([]uint64, len(p.counters))...)
	}
	return counts, nil
}

// round takes the noise off whole blocks of counters.
func (p *Params) round(noisy vector) []uint64 {
	counts := make([]uint64, 0, p.CountsLen())
	for len(noisy) > 0 {
		for _, c := range p.counters {
			counts = append(counts, c.decode(take(&noisy, c.slots)))
		}
	}
	return counts
}

// ReadRankings turns the slots that [Params.Recombine] gave, for so many voters, into each precinct's
// answers to the job's STV question. Their order follows from what they say, and not from who cast them.
//
// It fails with [ErrFalseSum] unless the slots are those of legal ballots. It takes some milliseconds a precinct.
func (p *Params) ReadRankings(slots []uint64, voters uint32) ([][]question.Preferences, error) {
	if p.Powers == 0 {
		return nil, fmt.Errorf("%w: it has no rankings", ErrInvalidJob)
	}
	if voters > p.MaxBallots || len(slots) != p.CounterSlots+PowerSlots*int(voters) {
		return nil, fmt.Errorf("%w: a total of %d slots is not that of %d voters", ErrMalformed, len(slots), voters)
	}
	plan, err := disclosure.NewPlan(p.Policy(), voters, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	var precincts [][]question.Preferences
	slots = slots[p.CounterSlots:]
	for _, sum := range plan.Sums()[1:] {
		rankings, ok := p.readPrecinct(take(&slots, PowerSlots*int(sum.Ballots)))
		if !ok {
			return nil, fmt.Errorf("%w: precinct %d does not hold %d rankings", ErrFalseSum, sum.Precinct, sum.Ballots)
		}
		precincts = append(precincts, rankings)
	}
	return precincts, nil
}

func (p *Params) readPrecinct(noisy vector) ([]question.Preferences, bool) {
	var sums vector
	for slots := range slices.Chunk(noisy, PowerSlots) {
		sums = append(sums, powerSum.decode(slots))
	}
	values, ok := powersum.Solve(sums)
	if !ok {
		return nil, false
	}
	stv, rankings := p.Questions[question.IndexSTV(p.Questions)], make([]question.Preferences, len(values))
	for i, value := range values {
		if rankings[i], ok = stv.Preferences(value); !ok {
			return nil, false
		}
	}
	return rankings, true
}
