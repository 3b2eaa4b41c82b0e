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

// A seat is the cell to which a member is moved.
type seat struct {
	Place uint32 `json:"place"`
	Cell  uint32 `json:"cell"`
}

// with moves a member. The receiver may be nil.
func (s *seating) with(moved *seat) *seating {
	if moved == nil || !s.holds() || int(moved.Place) >= len(s.cells) {
		return s
	}
	next := &seating{slices.Clone(s.cells), s.untilMs}
	next.cells[moved.Place] = moved.Cell
	return next
}

// noteSeats takes a list's cells for the places that have none yet, and keeps them until some polls have closed.
func (r *StandingRoll) noteSeats(roll *organising.VoterRoll, list []Voter, polls openPolls) {
	r.book.mu.Lock()
	defer r.book.mu.Unlock()
	next := &seating{cells: cellsOf(roll, list)}
	if last := r.book.seating.Load(); last.holds() {
		next.untilMs = last.untilMs
		copy(next.cells[:roll.Size], last.cells) // any beyond are of an enlargement that was not made
	}
	for _, job := range polls {
		_, latest := job.Spec().CloseRange()
		next.untilMs = max(next.untilMs, latest)
	}
	r.book.seating.Store(next)
}

// noteLaunch needs the book's turn.
func (r *StandingRoll) noteLaunch(roll *organising.VoterRoll, list []Voter, d *election.Draft) {
	var polls openPolls
	for _, request := range d.Requests {
		polls = append(polls, &api.Job{Requested: &api.Requested{Spec: request.Spec}})
		r.book.admitted.Store(r.book.admitted.Load().with(list, request.Spec))
		r.book.stakes.noteLaunch(roll.Revision, request.Spec, list)
	}
	r.noteSeats(roll, list, polls)
}

// Move withdraws a member's link, and [StandingRoll.Link] then gives one in another group. Members is the list as it was before.
// If they have voted in an open election and would get other contests in it, the [Reason] is AlreadyVoted, and nothing changes.
//
// Give no link in a new group in any other way. The old link would still work, and the member could choose their constituency.
func (r *StandingRoll) Move(ctx context.Context, place uint32, group string, members Members) error {
	if int(place) >= len(members.Voters) {
		return fmt.Errorf("the list has no place %d", place)
	}
	list := slices.Clone(members.Voters)
	list[place].Group = group
	return r.change(ctx, edit{list: list, moved: &place, plan: func(roll *organising.VoterRoll, open openPolls) (*api.ChangeRoll, error) {
		present, err := r.presentNow(roll, list)
		if err == nil {
			err = checkVoters(present, groupedAs(roll, new(api.JobSpec)), members.VotesMayShow)
		}
		if err != nil {
			return nil, err
		}
		r.noteSeats(roll, members.Voters, open.contests()) // so that a move which is refused seats nobody anew
		if err := r.admit(ctx, roll, open, list); err != nil {
			return nil, err
		}
		member, err := r.memberAt(roll, place)
		if err != nil {
			return nil, err
		}
		member.Generation = renewed(member.Generation)
		cells := cellsOf(roll, []Voter{members.Voters[place], list[place]})
		guarded, err := r.guard(ctx, roll, open, cells[0], cells[1])
		return &api.ChangeRoll{Generations: []*api.Generation{member}, UnlessVotedIn: guarded}, err
	}})
}

func (r *StandingRoll) guard(ctx context.Context, roll *organising.VoterRoll, open openPolls, from, to uint32) ([]uint64, error) {
	unsealed, err := r.network.voter.UnsealedOf(ctx, roll.Id)
	if err != nil {
		return nil, err
	}
	elections, err := election.FindUnderWay(ctx, r.network.client(), unsealed)
	if err != nil {
		return nil, err
	}
	guarded, err := elections.Guard(from, to, time.Now())
	// The caller's list may be wrong about where they are now. They must not have voted in any contest that the new cell is not in.
	for _, job := range open.contests() {
		if !records.MeetsLimits(job.Spec().Electorate.Limits, roll.Breakdowns, to) {
			guarded = append(guarded, job.Id)
		}
	}
	slices.Sort(guarded)
	return slices.Compact(guarded), err
}

// sequelOf gives the open contests their sizes after a change. With no whole list, it only confirms those that were right before it.
func (r *StandingRoll) sequelOf(e edit, before, after *organising.VoterRoll, open openPolls) sequel {
	next := sequel{Sizes: election.Sizes{Revision: after.Revision, Voters: map[uint64]uint32{}}}
	var lists [][]uint32
	if len(e.list) == int(after.Size) {
		lists = append(lists, cellsOf(after, e.list))
		if e.moved != nil {
			next.Seat, next.Sizes.MayFall = &seat{*e.moved, lists[0][*e.moved]}, true
		}
		if seated := r.book.seating.Load().with(next.Seat); seated.holds() && len(seated.cells) == len(e.list) {
			lists = append(lists, seated.cells) // the caller's list may lack a move that was made beside this one
		}
	}
	owed := r.book.owedSizes()
	for _, job := range open.contests() {
		last := job.ElectorateNow()
		size, isOwed := owed.Voters[job.Id]
		if next.Sizes.MayFall {
			size = 1 // the least that a contest can have, since zero would confirm the last
		}
		for _, cells := range lists {
			size = max(size, r.countIn(after, job.Spec(), cells))
		}
		isKnown := lists != nil || last.RollRevision == before.Revision || (isOwed && owed.Revision == before.Revision)
		if isKnown && last.RollRevision != after.Revision {
			next.Sizes.Voters[job.Id] = size
		}
	}
	return next
}

// countIn includes those who have left since the contest's launch.
func (r *StandingRoll) countIn(roll *organising.VoterRoll, spec *api.JobSpec, cells []uint32) (voters uint32) {
	for place, cell := range cells {
		if records.MeetsLimits(spec.Electorate.Limits, roll.Breakdowns, cell) && !roll.HadLeftBy(spec.RollRevision, r.PublicNumber(uint32(place))) {
			voters++
		}
	}
	return voters
}
