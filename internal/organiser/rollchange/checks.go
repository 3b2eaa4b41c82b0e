package rollchange

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// check holds the changes to the rules of every roll. It returns the room that each open poll will then have given out, by its id.
func (d *draft) check() (admitted map[string]organising.Size, err error) {
	if err := cmp.Or(d.checkNewcomers(), d.checkEndsFew()); err != nil {
		return nil, err
	}
	admitted = map[string]organising.Size{}
	for _, p := range d.Open {
		if admitted[p.ID], err = d.checkRoom(p); err != nil {
			return nil, err
		}
	}
	return admitted, cmp.Or(d.checkGroups(), d.checkExposure())
}

// checkGroups refuses a newcomer who is in none of the roll's groups.
func (d *draft) checkGroups() error {
	for _, c := range d.changes {
		if _, err := placed(c.after.Voter, d.Job.Spec()); err != nil && c.before == nil && c.after.Weight > 0 {
			return err
		}
	}
	return nil
}

// checkNewcomers doubts any who may have a link already, or who may have voted in an open poll with one that has ended.
func (d *draft) checkNewcomers() error {
	if d.isNumbered || (len(d.Join) > 0 && d.Join[0].MemberNo != "") {
		return d.checkNotRenumbered()
	}
	var newcomers roll.Roll
	isBack := map[uint32]bool{}
	for _, c := range d.changes {
		if c.after.Weight > 0 && (c.joins() || c.before.Likeness() != c.after.Likeness()) {
			newcomers, isBack[c.after.ID] = append(newcomers, c.after.Voter), true
		}
	}
	if d.DifferentPeople || len(newcomers) == 0 {
		return nil
	}
	isPollOpen := len(d.Open) > 0
	if isPollOpen && d.tally().Left > 0 { // which is how a changed address looks in a whole roll
		return Error{Obstacle: MayHaveMoved, Count: d.Open[0].Number}
	}
	for _, p := range d.Open {
		if err := p.checkNoneIsBack(len(newcomers), isBack); err != nil {
			return err
		}
	}
	// The list may repeat a member whose address it also has. One whose address passes to a successor
	// loses their link, and so matters only while a poll is open.
	for _, v := range d.Join {
		member := d.listed[v.Key()]
		if isPollOpen || v.Name == "" || member.Name == "" || v.Likeness() == member.Likeness() {
			d.suspects.compare(member)
		}
	}
	if d.remakes { // any of the newcomers may be a member whom this store has missed
		for _, c := range d.changes {
			d.suspects.compare(c.after)
		}
	}
	if err := d.suspects.check(newcomers); err != nil {
		return err
	}
	if v, found := newcomers.Respelt(); found {
		return Error{Obstacle: TwoSpellings, Voter: v}
	}
	if isPollOpen && len(newcomers) > 1 && slices.ContainsFunc(d.changes, memberChange.isSuccession) { // one of them is the successor
		return Error{Obstacle: MayHaveMoved, Count: d.Open[0].Number}
	}
	return nil
}

// checkNoneIsBack doubts newcomers while somebody who may have voted has left, or has had their address passed to a successor.
// IsBack has the newcomers' ids. One who returns to a number that has voted cannot vote again, whoever they are.
func (p OpenPoll) checkNoneIsBack(newcomers int, isBack map[uint32]bool) error {
	gone := slices.DeleteFunc(slices.Clone(p.Predecessors), func(v Member) bool {
		moved, isKnown := p.Shifts[v.ID]
		return isKnown && !moved.Voted && !p.LacksTurnout
	})
	for id, moved := range p.Shifts {
		if isBack[id] && moved.Voted {
			newcomers--
		} else if !isBack[id] && moved.Now.Weight == 0 && moved.Then.Weight > 0 && (moved.Voted || p.LacksTurnout) {
			gone = append(gone, moved.Then)
		}
	}
	if newcomers == 0 || len(gone) == 0 {
		return nil
	}
	first := slices.MinFunc(gone, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	return Error{Obstacle: MayBeBack, Voter: first.Voter, Count: p.Number}
}

// checkEndsFew doubts a whole roll that may be the wrong file.
func (d *draft) checkEndsFew() error {
	tally := d.tally()
	if ended := tally.Left + tally.Renewed; d.IsWhole && !d.Many && ended > max(int(d.heads.crowds.Size().Voters)/10, 1) {
		return Error{Obstacle: EndsMany, Count: uint64(ended)}
	}
	return nil
}

// checkRoom refuses more than an open poll counts, since whoever voted last would be turned away. One who leaves may have voted, and so frees none.
func (d *draft) checkRoom(p OpenPoll) (all organising.Size, _ error) {
	present := roll.Admitted(d.heads.crowds, p.Spec).Size()
	for _, moved := range p.Shifts { // a poll that another copy of the store launched has nothing Admitted
		now := moved.Now.Weight
		if !moved.Now.IsAdmitted(p.Spec) {
			now = 0
		}
		if present.Weight += moved.Then.Weight - min(now, moved.Then.Weight); now == 0 && moved.Then.Weight > 0 {
			present.Voters++
		}
	}
	taken := organising.Size{Voters: max(p.Admitted.Voters, p.Counted, present.Voters), Weight: max(p.Admitted.Weight, present.Weight)}
	all = taken
	for _, c := range d.changes {
		if !c.after.IsAdmitted(p.Spec) {
			continue
		}
		held := p.Shifts[c.after.ID].Then.Weight
		if c.before != nil && c.before.IsAdmitted(p.Spec) {
			held = max(held, c.before.Weight)
		}
		if held == 0 && c.after.Weight > 0 {
			all.Voters++
		}
		all.Weight = min(all.Weight+c.after.Weight-min(held, c.after.Weight), math.MaxInt64)
	}
	// A poll that is over a limit already takes whatever brings it no further over.
	tooMany := all.Voters > taken.Voters && !organising.Size{Voters: all.Voters}.Fits(p.Spec)
	tooHeavy := all.Weight > taken.Weight && !organising.Size{Weight: all.Weight}.Fits(p.Spec)
	switch {
	case p.Spec == nil:
		return all, problem.Problem("A poll of this roll is just being launched. Try again in a moment.")
	case d.Standing != nil && (tooMany || tooHeavy):
		return all, Error{Obstacle: OpenPollFull, Count: p.Number}
	case tooHeavy: // a poll's own voters are limited by its numbers
		return all, Error{Obstacle: TooHeavy, Count: p.Spec.MaxWeight - min(p.Spec.MaxWeight, taken.Weight), Decimals: count.Decimals(p.Spec.WeightDecimals)}
	}
	return all, nil
}

// checkExposure wants consent before anybody joins a roll of unequal weights, or gets a new weight or group in one. Anybody may leave.
func (d *draft) checkExposure() error {
	before, after := d.heads.crowds, d.heads.crowdsAfter(d.changes)
	if d.VotesMayShow || after.Exposed() == 0 || (d.Job.Spec().GetVotesMayShow() && before.Exposed() > 0) {
		return nil
	}
	for _, c := range d.changes {
		isNew := c.after.Weight > 0 && (c.before == nil || d.heads.crowdOf(c.before.Voter) != d.heads.crowdOf(c.after.Voter))
		if isNew {
			return Error{Obstacle: Exposed}
		}
	}
	return nil
}
