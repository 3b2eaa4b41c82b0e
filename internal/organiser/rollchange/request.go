package rollchange

import (
	"crypto/ed25519"
	"iter"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A Request is what an organiser asks of a roll. Members are named as for [Find].
// On a standing roll, what is so already is passed over, so only a renewal does anything when it is asked for again.
//
// A command knows its own unfinished change by a digest of this as JSON, so a new field must be left out of that while it is zero.
type Request struct {
	Join roll.Roll
	// Leave is only for a standing roll, and so is IsWhole.
	Leave []string
	Renew *Renewal
	// Delegate is only for a standing roll too, and comes with no other change.
	Delegate *Delegation `json:",omitempty"`
	// MoveMeetingEnd is a new time, in milliseconds, for the proxies that are held to end. It comes alone too.
	MoveMeetingEnd int64 `json:",omitempty"`
	// IsWhole says that Join is the whole roll. Members then get its weights and groups, and all others leave.
	IsWhole bool
	// NoWeights and NoGroups say that those of Join were not stated, and are only defaults.
	NoWeights bool
	NoGroups  bool `json:"-"`
	// VotesMayShow is as in a [Consent]. Many admits a whole roll that ends over a tenth of the links.
	// It also lets a whole roll end the links that a store which has missed changes cannot account for.
	VotesMayShow, Many bool
	// DifferentPeople is as in a [Consent]. AreNew refuses any in Join who is a member already.
	DifferentPeople, AreNew bool `json:"-"`
	// First is the first voter number to give out on a poll's own roll, or nil for the next free one.
	// A number that has its voter already gets the same pass again.
	First *uint32 `json:"-"`
	// Check, if set, can refuse to add newcomers to these members of a poll's own roll.
	Check func(members roll.Roll) error `json:"-"`
}

// MayAdd reports whether it could bring an open poll more voters, or more weight.
func (r Request) MayAdd() bool { return r.MayMove() || (r.Renew != nil && r.Renew.Weight > 0) }

// MayMove reports whether it could give a member another group.
func (r Request) MayMove() bool { return len(r.Join) > 0 || (r.Renew != nil && r.Renew.Group != "") }

// A Renewal gives a member a new link. What it leaves at zero stays as it is.
// On a poll's own roll Who may be a voter number, and neither Group nor Weight can change.
type Renewal struct {
	Who, Email, Group string
	Weight            uint64
	// DropsEmail leaves them with no address.
	DropsEmail bool `json:",omitempty"`
	// VotesMayShow is that of the request, for a caller that is given only the renewal.
	VotesMayShow bool `json:"-"`
}

// A Consent has the organiser's answers to the doubts about one change.
type Consent struct {
	// VotesMayShow admits unequal weights.
	VotesMayShow bool `json:"votes_may_show"`
	// DifferentPeople says that no newcomer has had a link under another name or address.
	DifferentPeople bool `json:"different_people"`
}

// A Roll is all that a change is planned from.
type Roll struct {
	*State
	// Job is the record of the poll whose own roll this is, or what stands for a standing roll's.
	Job       *api.Job
	Registrar ed25519.PrivateKey
	// Members are those whose numbers are known, by id. A standing roll's are gone through once, and need not fit in memory.
	Members iter.Seq[Member]

	// Open has a standing roll's polls that may still take ballots.
	Open []OpenPoll
	// Guard is needed if the request MayMove. It returns the polls in which a member must not have voted, to go from one cell to another.
	Guard func(from, to uint32) ([]uint64, error)

	// The rest is for a poll's own roll. Shut is why that poll takes no change, if it does not.
	Shut error
	// Counted is the network's count of the numbers, in a poll that version 2 made.
	Counted client.Roll
	// Origin is needed only to list again the voters that the poll began with.
	Origin Origin
}

// An OpenPoll is one that a change of its roll could let somebody vote in twice, or fill.
type OpenPoll struct {
	// ID is the store's, and Number the network's. Spec is nil while it is being launched.
	ID     string
	Number uint64
	Spec   *api.JobSpec
	// Admitted is the room that is taken, by all who have had a link while it was open.
	Admitted organising.Size
	// Counted is the ledger's size of a contest's electorate.
	Counted uint32
	// Shifts is by id.
	Shifts map[uint32]Shift
	// Predecessors have had their places taken by others since the launch.
	Predecessors []Member
	// ClosesMs is as it stands now.
	ClosesMs int64
	// InMeeting says that a chair has put it to a meeting.
	InMeeting bool
	// LacksTurnout says that some who have voted are not known to have.
	LacksTurnout bool
	// LacksHistory says that Shifts may be incomplete. HasClosed says that its close has come, and it awaits its seal.
	LacksHistory, HasClosed bool
	// Cast has the weights that it has counted, by voter number. It is nil until [ErrNeedsCast].
	Cast map[uint32]uint64
	// Spent is likewise, for a constituency, with those of [election.WeightsSpent].
	Spent map[uint32]uint64
}

// A Shift is a member who has changed since a poll's launch.
// Then has the most that they weighed while it was open, which is 0 if they were none of its voters.
type Shift struct {
	Now, Then Member
	Voted     bool
	// Gone says that they had left, or been moved out of the poll, by its close or by now. MovedOut says that it was the latter.
	Gone, MovedOut bool
	// First is their weight at the launch, and Most the highest since, whether or not the poll admits them.
	First, Most uint64
}

// A Plan is stored before the network hears of it, and stays until its links can reach their members, so that it can be
// finished after any crash. It has an Issuing for a poll's own roll, and otherwise an Amendment.
type Plan struct {
	Issuing   *Issuing
	Amendment *Amendment
}

// Plan works out a change, and changes nothing.
func (r Roll) Plan(request Request) (plan Plan, err error) {
	if r.Standing != nil {
		plan.Amendment, err = newDraft(r, request).planStanding()
	} else {
		plan.Issuing, err = r.Census().plan(request)
	}
	if err != nil {
		return Plan{}, err
	}
	return plan, nil
}

// Begin notes that a plan is under way.
func (s *State) Begin(plan Plan) {
	if s.Issuing = plan.Issuing; s.Standing != nil {
		s.Standing.Amendment = plan.Amendment
	}
}

// CheckIdle refuses a roll that has a plan under way.
func (s *State) CheckIdle() error {
	switch {
	case s.IsBeingAmended():
		return Error{Obstacle: BeingAmended}
	case s.Issuing == nil:
		return nil
	case s.Issuing.Replaces != nil:
		return problem.Problem("A link is still being replaced. Try again when the network has answered.")
	}
	return problem.Problem("A voter is still being added. Try again when the network has answered.")
}
