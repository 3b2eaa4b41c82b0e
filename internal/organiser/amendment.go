package organiser

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// An Amendment is an [Edit] as it was worked out. Like an [Issuing], it is stored before
// the network hears of it, and stays until its links can reach their members.
type Amendment struct {
	Tally
	// Members are as they will be. So many of them are Entered in the table, and Steps are left for the rest.
	Members []Voter `json:"members"`
	Entered int     `json:"entered,omitempty"`
	Steps   []step  `json:"steps,omitempty"`
	// File and Asked are as in an [Issuing].
	File  string `json:"file,omitempty"`
	Asked string `json:"asked,omitempty"`
}

// A Tally counts the members of an [Amendment].
type Tally struct {
	Joined  int `json:"joined"`
	Left    int `json:"left"`
	Renewed int `json:"renewed"`
}

// A step is one write, for the members up to End. It has no Change if another copy of the store has made that.
type step struct {
	Change *Change `json:"change,omitempty"`
	End    int     `json:"end"`
}

func (r *Roll) isBeingAmended() bool { return r.Standing != nil && r.Standing.Amendment != nil }

func (a *Amendment) isUnsettled() bool { return a != nil && len(a.Steps) > 0 }

// raised returns the generations of the next step, as the ledger wants them.
func (a *Amendment) raised() (raised []*api.Generation) {
	for _, v := range a.Members[a.Entered:a.Steps[0].End] {
		if v.Generation > 0 {
			raised = append(raised, &api.Generation{Serial: v.Serial, Generation: v.Generation})
		}
	}
	slices.SortFunc(raised, func(a, b *api.Generation) int { return cmp.Compare(a.Serial, b.Serial) })
	return raised
}

// Amend changes a standing roll, given its id or that of one of its polls. If the network's answer is lost, [Desk.Run] finishes it.
func (d *Desk) Amend(ctx context.Context, id string, edit Edit) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	p, err := getPoll(d.db, id)
	if err != nil {
		return err
	}
	if p.Standing == nil {
		return errNotARoll
	}
	edit.VotesMayShow = p.Plan.VotesMayShow
	if err := d.beginAmendment(ctx, p.Standing.Front, edit, func(*Amendment, uint64) error { return nil }); err != nil {
		return err
	}
	refusal, err := d.settleAmendment(ctx, p.Standing.Front)
	if err != nil {
		return problemf("The roll is not changed yet, and will be as soon as the network confirms it. %s", Explain(err))
	}
	return cmp.Or(refusal, d.Dismiss(p.Standing.Front)) // the caller is told, so no notice is needed
}

// AmendMember is [Desk.Amend] for one member. They get a new link, or leave if the renewal is nil.
func (d *Desk) AmendMember(ctx context.Context, id string, member uint32, renewal *Renewal) error {
	v, err := getVoter(d.db, id, member)
	if err != nil {
		return err
	}
	if renewal == nil {
		return d.Amend(ctx, id, Edit{Leave: []string{v.Label()}})
	}
	renewal.Who = v.Label()
	return d.Amend(ctx, id, Edit{Renew: renewal})
}

// hasStandingRoll is false if the poll cannot be read, which the caller goes on to find.
func (d *Desk) hasStandingRoll(id string) bool {
	p, err := getPoll(d.db, id)
	return err == nil && p.Standing != nil
}

// beginAmendment needs d.acting, or a register's turn. Before it stores one, it shows it to check, with the revision that it follows.
func (d *Desk) beginAmendment(ctx context.Context, front string, edit Edit, check func(*Amendment, uint64) error) error {
	if r := edit.Renew; r != nil && r.Email != "" {
		tidy, err := checked(roll.Voter{Email: r.Email, Weight: 1})
		if r.Email = tidy.Email; err != nil {
			return err
		}
	}
	c, err := d.connect()
	if err != nil {
		return err
	}
	p, err := d.readStanding(ctx, c, front)
	if err != nil {
		return err
	}
	if err := d.readOpenPolls(ctx, c, p); err != nil {
		return err
	}
	var unsealed []*api.Job
	if edit.mayAdd() { // ending a stolen link waits for nothing that it can do without
		if unsealed, err = c.UnsealedOf(ctx, p.Number); err != nil {
			return err
		}
	}
	return d.changeIn(Voting, front, func(tx *sql.Tx, p *Poll) error {
		if p.Standing.Amendment != nil {
			return RollError{Obstacle: BeingAmended}
		}
		open, err := p.pollsUnderWay(tx)
		if err != nil {
			return err
		}
		unknown, err := p.unknownPolls(tx, unsealed)
		if err != nil {
			return err
		}
		e, err := newEditor(tx, p, d.registrar(p), edit)
		if err != nil {
			return err
		}
		if p.Standing.Amendment, err = e.plan(slices.Concat(open, unknown)); err != nil {
			return err
		}
		p.Standing.noteFormer(edit.Renew)
		for _, poll := range open {
			err = errors.Join(err, putPoll(tx, poll))
		}
		return cmp.Or(err, check(p.Standing.Amendment, p.Ledger.Revision))
	})
}

// pollsUnderWay returns those of a standing roll that were launched, and are not known to have closed.
func (r *Roll) pollsUnderWay(s source) ([]*Poll, error) {
	polls, err := queryPolls(s, "WHERE roll = ?", r.rollID)
	return slices.DeleteFunc(polls, func(p *Poll) bool { return p.IsRoll || p.Stage() == Draft || p.hasClosed() }), err
}

// unknownPolls returns those that another copy of the store has launched. That changes no member, so this copy still passes for the latest.
func (r *Roll) unknownPolls(s source, jobs []*api.Job) (unknown []*Poll, err error) {
	known, err := queryPolls(s, "WHERE roll = ?", r.rollID)
	for _, job := range jobs {
		if !slices.ContainsFunc(known, func(p *Poll) bool { return p.Number == job.GetId() }) {
			p := &Poll{job: job}
			p.Number = job.GetId()
			unknown = append(unknown, p)
		}
	}
	return unknown, err
}

func (d *Desk) readOpenPolls(ctx context.Context, c *client.Client, front *Poll) error {
	open, err := front.pollsUnderWay(d.db)
	for _, p := range open {
		if err == nil && p.Number != 0 {
			var job *api.Job
			if job, err = c.Job(ctx, p.Number); err == nil {
				err = d.noteRecord(p.ID, job)
			}
		}
	}
	return err
}

// settleAmendment needs what beginAmendment does. After an error it is still under way, and after a refusal the rest of it is given up.
func (d *Desk) settleAmendment(ctx context.Context, front string) (refusal, err error) {
	for refusal == nil && err == nil {
		var p *Poll
		if p, err = getPoll(d.db, front); err != nil {
			return nil, err
		}
		switch a := p.Standing.Amendment; {
		case a.isUnsettled():
			refusal, err = d.takeStep(ctx, p)
		case a != nil && a.File == "":
			return nil, d.set(front, func(p *Poll) { p.Standing.Amendment = nil })
		default:
			return nil, nil
		}
	}
	return refusal, err
}

func (d *Desk) takeStep(ctx context.Context, p *Poll) (refusal, err error) {
	a := p.Standing.Amendment
	next := a.Steps[0]
	if next.Change != nil {
		save := func() error { return d.set(p.ID, func(p *Poll) { p.Standing.Amendment = a }) }
		refusal = d.changeRoll(ctx, p, next.Change, a.raised(), save)
	}
	if refusal != nil && !p.isHopeless(refusal) {
		return nil, refusal
	}
	return refusal, d.change(p.ID, func(tx *sql.Tx, p *Poll) error {
		if refusal != nil {
			p.Standing.Amendment, p.Notice = nil, "The roll was not changed. "+Explain(refusal)
			return nil
		}
		if next.Change != nil {
			p.Ledger.note(next.Change, a.raised())
		}
		members := a.Members[a.Entered:next.End]
		a.Entered, a.Steps, p.Standing.Amendment = next.End, a.Steps[1:], a
		if err := p.putMembers(tx, members); err != nil {
			return err
		}
		return cmp.Or(p.takeUpLinks(tx, d.registrar(p)), inviteNewLink(tx, p, members[0].ID))
	})
}
