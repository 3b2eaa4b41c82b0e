package console

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// meetingAPI has the calls for standing rolls, motions and moving a close.
func (c *Console) meetingAPI() map[string]endpoint {
	d := c.desk
	return map[string]endpoint{
		"POST /api/rolls":                 func(call) (any, error) { return d.NewRoll(plan.Poll{}) },
		"GET /api/polls/{poll}/polls":     func(r call) (any, error) { return d.PollsOn(r.poll) },
		"POST /api/polls/{poll}/polls":    func(r call) (any, error) { return d.NewDraftOn(r.poll, c.blankDraft()) },
		"POST /api/polls/{poll}/motions":  c.newMotion,
		"PUT /api/polls/{poll}/member":    taking(c.changeMember),
		"DELETE /api/polls/{poll}/member": taking(func(r call, a aboutVoter) error { return d.AmendMember(r.ctx, r.poll, a.Voter, nil) }),
		"POST /api/polls/{poll}/opening":  func(r call) (any, error) { return nil, d.AwaitOpening(r.Context(), r.poll) },
		"POST /api/polls/{poll}/extend":   taking(func(r call, closesMs int64) error { return d.Extend(r.ctx, r.poll, time.UnixMilli(closesMs)) }),
		"POST /api/polls/{poll}/aside":    func(r call) (any, error) { return nil, d.SetAside(r.ctx, r.poll) },
		"POST /api/polls/{poll}/close":    func(r call) (any, error) { return nil, d.CloseNow(r.ctx, r.poll) },
	}
}

func (c *Console) newMotion(r call) (id any, err error) {
	_, err = taking(func(r call, m organiser.Motion) (err error) {
		id, err = c.desk.NewMotion(r.poll, m)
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
		renewal.Weight, err = c.desk.Units(r.poll, terms.Weight)
	}
	if err != nil {
		return err
	}
	return c.desk.AmendMember(r.ctx, r.poll, terms.Voter, renewal)
}
