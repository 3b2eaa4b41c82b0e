package rollchange

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Only the ledger knows, at the moment of a change, who has voted. So a change that takes members to other contests names the
// polls that they must not have voted in, and the ledger may refuse it. That must leave nothing half made, and must not
// be on account of somebody who only leaves. So those members, and no others, are in the amendment's first write.

// guardMoves puts the movers first. One who has left and comes back in another group is a mover too, and so is one whose weight may pass to others.
func (d *draft) guardMoves() error {
	lighter, err := d.guardWeights()
	if err != nil {
		return err
	}
	var movers, others []memberChange
	guards := map[[2]uint32][]uint64{}
	for _, c := range d.changes {
		move, isMove := c.cells(d.Job.Spec())
		polls, isKnown := guards[move]
		if isMove && !isKnown && d.Guard != nil {
			polls, err = d.Guard(move[0], move[1])
			if closed, ok := errors.AsType[election.ClosedError](err); ok {
				return Error{Obstacle: MovesTooLate, Voter: c.before.Voter, Count: closed.Poll}
			} else if err != nil {
				return err
			}
			guards[move], d.guarded = polls, append(d.guarded, polls...)
		}
		weighted := lighter[c.after.ID]
		if len(weighted) > 0 {
			d.lighter, d.guarded = append(d.lighter, c.after.Serial), append(d.guarded, weighted...)
		}
		if len(polls)+len(weighted) > 0 {
			movers = append(movers, c)
		} else {
			others = append(others, c)
		}
	}
	if len(movers) > records.MaxGenerations {
		return Error{Obstacle: MovesTooMany, Count: records.MaxGenerations}
	}
	slices.Sort(d.guarded)
	d.changes, d.movers, d.guarded = append(movers, others...), len(movers), slices.Compact(d.guarded)
	return nil
}

// cells returns the one that a member leaves and the one that they enter, if those differ.
func (c memberChange) cells(spec *api.JobSpec) (move [2]uint32, isMove bool) {
	if c.before == nil || c.after.Weight == 0 {
		return move, false
	}
	_, from, _ := c.before.In(spec)
	_, to, _ := c.after.In(spec)
	if from == to {
		return move, false
	}
	return [2]uint32{from, to}, true
}

// electorates returns each open contest's size, given the roll's crowds after the change. Those who have left the roll since
// its launch still count, as they may have voted. Those who are moved out, or come back elsewhere, have not, and so cease to.
func (d *draft) electorates(revision uint64, after organising.Crowds) election.Sizes {
	sizes := election.Sizes{Revision: revision}
	for _, p := range d.Open {
		if p.Spec.GetElectorate() == nil {
			continue
		}
		left := map[uint32]bool{}
		for id, moved := range p.Shifts {
			if moved.Now.Weight == 0 && moved.Then.Weight > 0 && moved.Now.IsAdmitted(p.Spec) {
				left[id] = true
			}
		}
		var movedOut uint32
		for _, c := range d.changes {
			if _, isMove := c.cells(p.Spec); isMove && (c.before.Weight > 0 || left[c.after.ID]) && c.before.IsAdmitted(p.Spec) && !c.after.IsAdmitted(p.Spec) {
				movedOut, sizes.MayFall = movedOut+1, true
			}
			if c.after.Weight > 0 {
				delete(left, c.after.ID)
			} else if c.leaves() && c.before.IsAdmitted(p.Spec) {
				left[c.after.ID] = true
			}
		}
		sizes.Voters = withEntry(sizes.Voters, p.Number, max(1, p.Counted-min(movedOut, p.Counted), roll.Admitted(after, p.Spec).Size().Voters+uint32(len(left))))
	}
	return sizes
}

// NamingTheVoter turns the ledger's refusal of a change, for one of its members who has voted, into an [Error]. It leaves any other as it is.
func NamingTheVoter(err error, change *Change, members []Member) error {
	if api.ReasonOf(err) != api.Reason_REASON_ALREADY_VOTED {
		return err
	}
	named := Error{Obstacle: MovesAVoter}
	// The ledger remembers only the words of its answer, and not the list of numbers. Without them the member goes unnamed.
	if at := slices.IndexFunc(members, func(v Member) bool { return strings.Contains(err.Error(), fmt.Sprintf("voter %d ", v.Serial)) }); at >= 0 {
		if named.Voter = members[at].Voter; slices.Contains(change.Lighter, members[at].Serial) {
			named.Obstacle = WeightVotesTwice
		}
	}
	return named
}
