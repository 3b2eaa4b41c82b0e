package rollchange

import (
	"errors"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/election"
)

// ErrNeedsCast asks for the plan again, with each open poll's Cast. That is read only then, since it takes a row for each voter.
var ErrNeedsCast = errors.New("the plan needs the weights that have been cast")

// IsByWeight reports whether it may still take a ballot that counts by weight.
func (p OpenPoll) IsByWeight() bool { return p.Spec != nil && !p.Spec.Unweighted && !p.HasClosed }

// guardWeights holds the changes to [election.Weigh]. It returns, by id, the polls in which those who lose weight must not have voted.
func (d *draft) guardWeights() (guards map[uint32][]uint64, _ error) {
	for _, p := range d.Open {
		if !p.IsByWeight() || !d.movesWeight() || !d.hasWeights(p) {
			continue
		}
		members, holdings, isInDoubt := d.holdingsIn(p)
		if !slices.ContainsFunc(holdings, func(h election.Holding) bool { return h.Rose }) {
			continue
		}
		if isInDoubt && p.Cast == nil {
			return nil, ErrNeedsCast
		}
		verdict := election.Weigh(holdings)
		if len(verdict.Twice) > 0 {
			return nil, Error{Obstacle: WeightVotesTwice, Voter: members[verdict.Twice[0]].Voter}
		}
		for _, i := range verdict.Guarded {
			guards = withEntry(guards, members[i].ID, append(guards[members[i].ID], p.Number))
		}
	}
	return guards, nil
}

// movesWeight is false of a new link or a proxy, which nothing that went before may hold up.
func (d *draft) movesWeight() bool {
	return slices.ContainsFunc(d.changes, func(c memberChange) bool { return c.before == nil || c.before.Weight != c.after.Weight })
}

// holdingsIn goes by the whole roll, since shares can pass to another constituency.
// It also reports whether somebody may have less than they voted with, beyond what a guard would catch.
func (d *draft) holdingsIn(p OpenPoll) (members []Member, holdings []election.Holding, isInDoubt bool) {
	changes := map[uint32]memberChange{}
	for _, v := range d.lighterThanCast {
		changes[v.ID] = memberChange{&v, v}
	}
	for id, moved := range p.Shifts {
		changes[id] = memberChange{&moved.Now, moved.Now}
	}
	for _, c := range d.changes {
		changes[c.after.ID] = c
	}
	for _, id := range slices.Sorted(maps.Keys(changes)) {
		c := changes[id]
		h := election.Holding{After: c.after.Weight, Cast: p.Cast[c.after.Serial]}
		if c.before != nil {
			h.Before = c.before.Weight
		}
		if spent := p.Spent[c.after.Serial]; spent > h.After {
			h.Cast = max(h.Cast, spent)
		}
		isInDoubt = isInDoubt || (h.After < h.Before && p.Spec.Electorate != nil)
		first, most := h.Before, h.Before
		if moved, hasMoved := p.Shifts[id]; hasMoved {
			first, most = moved.First, moved.Most
			isInDoubt = isInDoubt || most > h.After
		}
		h.Rose = p.LacksHistory || max(most, h.After) > first
		members, holdings = append(members, c.after), append(holdings, h)
	}
	return members, holdings, isInDoubt || p.LacksHistory
}

// hasWeights is false if each member has had one vote throughout. A vote is then a person's, and passes to nobody.
func (d *draft) hasWeights(p OpenPoll) bool {
	one := d.Standing.Decimals.One()
	isWeight := func(weight uint64) bool { return weight != 0 && weight != one }
	found := p.LacksHistory && p.Spec.MaxWeight != uint64(p.Spec.MaxVoters)*one
	for crowd := range d.heads.crowds {
		found = found || isWeight(crowd.Weight)
	}
	for _, moved := range p.Shifts {
		found = found || isWeight(moved.First) || isWeight(moved.Most)
	}
	return found || slices.ContainsFunc(d.changes, func(c memberChange) bool { return isWeight(c.after.Weight) })
}
