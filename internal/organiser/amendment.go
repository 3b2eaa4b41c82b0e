package organiser

import (
	"cmp"
	"context"
	"database/sql"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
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
	// Named are members who had no name, and get one. They keep their links.
	Named []Voter `json:"named,omitempty"`
	// Predecessors are those whose places pass to others.
	Predecessors []Voter `json:"predecessors,omitempty"`
	// Admitted is what the open polls' will be, by their ids.
	Admitted map[string]organising.Size `json:"admitted,omitempty"`
	// Remakes says that the store had missed changes.
	Remakes bool `json:"remakes,omitempty"`
	// Columns, if set, become the roll's at the end.
	Columns *roll.Columns `json:"columns,omitempty"`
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

func (r *Roll) isBeingAmended() bool { return r.Standing != nil && r.Standing.Amendment != nil }

func (a *Amendment) isUnsettled() bool { return a != nil && len(a.Steps) > 0 }

// noteAdmitted passes over the polls that this store lacks.
func (a *Amendment) noteAdmitted(tx *sql.Tx) error {
	for id, size := range a.Admitted {
		if err := putJSON(tx, "UPDATE polls SET record = json_set(record, '$.admitted', json(?2)) WHERE id = ?1", id, size); err != nil {
			return err
		}
	}
	return nil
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
	edit.VotesMayShow = edit.VotesMayShow || p.Plan.VotesMayShow
	if err := d.beginAmendment(ctx, p.Standing.Front, edit, func(*Amendment, uint64) error { return nil }); err != nil {
		return notBegun(err)
	}
	refusal, err := d.settleAmendment(ctx, p.Standing.Front, context.WithCancel)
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
	return d.Amend(ctx, id, Edit{Renew: renewal, VotesMayShow: renewal.VotesMayShow})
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
	if err := d.readOpenPolls(ctx, c, p, len(edit.Join) > 0); err != nil {
		return err
	}
	var unsealed []*api.Job
	if edit.mayAdd() { // ending a stolen link waits for nothing that it can do without
		if unsealed, err = voting.New(c).UnsealedOf(ctx, p.Number); err != nil {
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
		open = append(open, unknown...)
		e, err := newEditor(tx, p, d.registrar(p), edit, open)
		if err != nil {
			return err
		}
		if p.Standing.Amendment, err = e.plan(open); err != nil {
			return err
		}
		return check(p.Standing.Amendment, p.Ledger.Revision)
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
			p := &Poll{Roll: *r, job: job}
			p.Number = job.GetId()
			unknown = append(unknown, p)
		}
	}
	return unknown, err
}

// readOpenPolls reads who has voted only if some may join, and members have changed since the poll's launch.
func (d *Desk) readOpenPolls(ctx context.Context, c *client.Client, front *Poll, mayJoin bool) error {
	open, err := front.pollsUnderWay(d.db)
	if err != nil {
		return err
	}
	for _, p := range open {
		if p.Number == 0 {
			continue
		}
		job, err := c.Job(ctx, p.Number)
		if err == nil {
			err = d.noteRecord(p.ID, job)
		}
		if err == nil && mayJoin && job.GetStage() == api.Stage_STAGE_VOTING && job.Spec().GetRollRevision() < front.Ledger.Revision {
			err = d.Refresh(ctx, p.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
