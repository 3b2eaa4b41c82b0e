package console

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// meetingRoutes are for standing rolls, motions and moving a close.
func (c *Console) meetingRoutes() []route {
	return []route{
		does(staff.Run, "POST /api/rolls", "begin a standing roll", func(r call) (any, error) { return r.desk.NewRoll(plan.Poll{}) }),
		reads(staff.Look, "/api/polls/{poll}/polls", func(r call) (any, error) { return r.desk.PollsOn(r.poll) }),
		does(staff.Run, "POST /api/polls/{poll}/polls", "begin a draft", c.newDraftOnRoll),
		does(staff.Run, "POST /api/polls/{poll}/motions", "put a motion on the agenda", c.newMotion),
		does(staff.Run, "PUT /api/polls/{poll}/member", loggedByTheDesk, taking(c.changeMember)),
		does(staff.Run, "DELETE /api/polls/{poll}/member", loggedByTheDesk, taking(func(r call, a aboutVoter) error { return r.desk.AmendMember(r.ctx, r.poll, a.Voter, nil) })),
		// This only waits.
		does(staff.Run, "POST /api/polls/{poll}/opening", loggedByTheDesk, func(r call) (any, error) { return nil, r.desk.AwaitOpening(r.Context(), r.poll) }),
		does(staff.Run, "POST /api/polls/{poll}/extend", "put off the close", taking(func(r call, closesMs int64) error { return r.desk.Extend(r.ctx, r.poll, time.UnixMilli(closesMs)) })),
		does(staff.Run, "POST /api/polls/{poll}/aside", "set it aside", func(r call) (any, error) { return nil, r.desk.SetAside(r.ctx, r.poll) }),
		does(staff.Run, "POST /api/polls/{poll}/close", "close the voting", func(r call) (any, error) { return nil, r.desk.CloseNow(r.ctx, r.poll) }),
	}
}

// newDraftOnRoll can begin a motion that takes votes ahead of a meeting, at which the chair closes it.
func (c *Console) newDraftOnRoll(r call) (any, error) {
	draft := c.blankDraft()
	if r.FormValue("advance") == "true" {
		draft.Questions, draft.EarliestClose, draft.Ungrouped = []plan.Question{{Kind: "motion"}}, "0s", true
	}
	return r.desk.NewDraftOn(r.poll, draft)
}

func (c *Console) newMotion(r call) (id any, err error) {
	_, err = taking(func(r call, m organiser.Motion) (err error) {
		id, err = r.desk.NewMotion(r.poll, m)
		return err
	})(r)
	return id, err
}

// memberTerms has nothing for what stays as it is.
type memberTerms struct {
	Voter         uint32
	Weight, Group string
	VotesMayShow  bool `json:"votes_may_show"`
}

func (c *Console) changeMember(r call, terms memberTerms) (err error) {
	renewal := &rollchange.Renewal{Group: terms.Group, VotesMayShow: terms.VotesMayShow}
	if terms.Weight != "" {
		renewal.Weight, err = r.desk.Units(r.poll, terms.Weight)
	}
	if err != nil {
		return err
	}
	return r.desk.AmendMember(r.ctx, r.poll, terms.Voter, renewal)
}
