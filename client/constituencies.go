package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// admittedBy returns a new list, of the voters whom a poll of the roll admits.
func admittedBy(roll *organising.VoterRoll, spec *api.JobSpec, voters []Voter) []Voter {
	grouped := groupedAs(roll, new(api.JobSpec))
	return slices.DeleteFunc(slices.Clone(voters), func(v Voter) bool {
		cell, _ := v.cell(grouped)
		return !records.MeetsLimits(spec.GetElectorate().GetLimits(), roll.Breakdowns, cell)
	})
}

// seating has, by place, the cells that this program has given an election which may be open. It never changes.
type seating struct {
	cells []uint32
	// untilMs is the latest that the election can close.
	untilMs int64
}

func (s *seating) holds() bool { return s != nil && time.Now().UnixMilli() < s.untilMs }

func (s *seating) check(place, cell uint32) error {
	if s.holds() && int(place) < len(s.cells) && cell != s.cells[place] {
		return fmt.Errorf("an election that may be open has place %d in another group, and a link for each could vote in both: use Move", place)
	}
	return nil
}

func cellsOf(roll *organising.VoterRoll, list []Voter) []uint32 {
	cells, grouped := make([]uint32, len(list)), groupedAs(roll, new(api.JobSpec))
	for place, voter := range list {
		cells[place], _ = voter.cell(grouped)
	}
	return cells
}

// noteLaunch needs the book's turn.
func (r *StandingRoll) noteLaunch(roll *organising.VoterRoll, list []Voter, d *election.Draft) {
	next := &seating{cells: cellsOf(roll, list)}
	if last := r.book.seating.Load(); last.holds() {
		next.untilMs = last.untilMs
		copy(next.cells, last.cells)
	}
	for _, request := range d.Requests {
		_, latest := request.Spec.CloseRange()
		next.untilMs = max(next.untilMs, latest)
		r.book.admitted.Store(r.book.admitted.Load().with(list, request.Spec))
	}
	r.book.seating.Store(next)
}

// Move withdraws a member's link, and [StandingRoll.Link] then gives one in another group. Members is the list as it was before.
// If they have voted in an open election and would get other contests in it, the [Reason] is AlreadyVoted, and nothing changes.
//
// Give no link in a new group in any other way. The network sees only links, and would count one in each constituency.
func (r *StandingRoll) Move(ctx context.Context, place uint32, group string, members Members) error {
	if int(place) >= len(members.Voters) {
		return fmt.Errorf("the list has no place %d", place)
	}
	list := slices.Clone(members.Voters)
	list[place].Group = group
	err := r.change(ctx, list, func(roll *organising.VoterRoll) (*api.ChangeRoll, error) {
		present, err := r.presentNow(roll, list)
		if err == nil {
			err = checkVoters(present, groupedAs(roll, new(api.JobSpec)), members.VotesMayShow)
		}
		if err == nil {
			err = r.checkRoom(ctx, roll, list)
		}
		if err != nil {
			return nil, err
		}
		member, err := r.memberAt(roll, place)
		if err != nil {
			return nil, err
		}
		member.Generation = renewed(member.Generation)
		cells := cellsOf(roll, []Voter{members.Voters[place], list[place]})
		guarded, err := r.guard(ctx, roll.Id, cells[0], cells[1])
		return &api.ChangeRoll{Generations: []*api.Generation{member}, UnlessVotedIn: guarded}, err
	})
	if err == nil {
		r.reseat(place, list[place])
	}
	return err
}

func (r *StandingRoll) guard(ctx context.Context, roll uint64, from, to uint32) ([]uint64, error) {
	unsealed, err := r.network.voter.UnsealedOf(ctx, roll)
	if err != nil {
		return nil, err
	}
	elections, err := election.FindUnderWay(ctx, r.network.client(), unsealed)
	if err != nil {
		return nil, err
	}
	return elections.Guard(from, to, time.Now())
}

func (r *StandingRoll) reseat(place uint32, voter Voter) {
	for last := r.book.seating.Load(); last.holds() && int(place) < len(last.cells); last = r.book.seating.Load() {
		next := &seating{slices.Clone(last.cells), last.untilMs}
		if next.cells[place] = cellsOf(r.book.known(), []Voter{voter})[0]; r.book.seating.CompareAndSwap(last, next) {
			return
		}
	}
}

// recount gives the open contests their sizes after a change. With no whole list, it only confirms those that were right before it.
func (r *StandingRoll) recount(ctx context.Context, before, after *organising.VoterRoll, list []Voter) error {
	if len(after.Breakdowns) == 0 {
		return nil
	}
	open, err := r.openPolls(ctx)
	if err != nil {
		return err
	}
	sizes := election.Sizes{Revision: after.Revision, Voters: map[uint64]uint32{}}
	for _, job := range open {
		switch spec, last := job.Spec(), job.ElectorateNow(); {
		case spec.GetElectorate() == nil || last.RollRevision == after.Revision:
		case len(list) == int(after.Size):
			sizes.Voters[job.Id] = max(last.Size, uint32(len(admittedBy(after, spec, r.present(after, spec.RollRevision, list)))))
		case last.RollRevision == before.Revision:
			sizes.Voters[job.Id] = last.Size
		}
	}
	return sizes.Set(ctx, r.network.organiser, r.payer, r.registrar)
}
