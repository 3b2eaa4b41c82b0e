package organiser

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A Destination is shown a plan, and the revision that it follows, before it is stored. It may set its File and Asked, or refuse it.
type Destination func(plan rollchange.Plan, revision uint64) error

// beginChange reads a roll from the network, has the core plan a change to it, and stores that. A standing roll is given by its own row.
// Nothing else may change the roll meanwhile, so it needs d.acting, or a register's turn. To may be nil.
func (d *Desk) beginChange(ctx context.Context, id string, request rollchange.Request, to Destination) error {
	return election.Replanning(func() error { return d.tryToBeginChange(ctx, id, request, to) })
}

func (d *Desk) tryToBeginChange(ctx context.Context, id string, request rollchange.Request, to Destination) error {
	if err := d.by.Need(staff.Run); err != nil {
		return err
	}
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return err
	}
	var seen sighting
	if p.Standing != nil {
		if seen.unsealed, err = d.readForAmendment(ctx, id, request); err == nil {
			request, err = d.withMeetingEnd(id, request)
		}
	} else {
		seen.counted, err = d.witnessedRoll(ctx, id)
	}
	if err != nil {
		return err
	}
	if request.MayMove() && len(p.Job.Spec().GetBreakdowns()) > 0 {
		if seen.elections, err = d.electionsAmong(ctx, seen.unsealed); err != nil {
			return err
		}
	}
	p, plan, open, err := d.planChange(id, request, seen)
	if errors.Is(err, rollchange.ErrNeedsCast) {
		if err = d.readWeights(ctx, open, &seen); err == nil {
			p, plan, _, err = d.planChange(id, request, seen)
		}
	}
	if err == nil && to != nil {
		err = to(plan, p.Ledger.Revision)
	}
	if err != nil {
		return err
	}
	if err := d.awaitSeals(ctx, plan, open); err != nil {
		return err
	}
	// In this order, the plan cannot have counted another copy's replacement of this very link.
	if err := d.checkNotRevoked(ctx, p, plan.Issuing); err != nil {
		return err
	}
	return d.db.Change(id, func(tx *store.Tables, p *Poll) error {
		if p.Begin(plan); p.Standing == nil {
			p.Notice = ""
		}
		return d.logChange(tx, p, plan)
	})
}

func (d *Desk) electionsAmong(ctx context.Context, unsealed []*api.Job) (election.UnderWay, error) {
	c, err := d.connect()
	if err != nil {
		return nil, err
	}
	return election.FindUnderWay(ctx, c, unsealed)
}

// awaitSeals does nothing for a plan that ends no link, and gives out no weight in a poll that it took for closed. This computer's clock may be fast.
func (d *Desk) awaitSeals(ctx context.Context, plan rollchange.Plan, unsealed []rollchange.OpenPoll) error {
	var closed, open []uint64
	for _, p := range unsealed {
		if !p.HasClosed {
			open = append(open, p.Number)
		} else if a := plan.Amendment; p.Number != 0 && (a.Left+a.Renewed > 0 || (len(a.Members) > 0 && !p.Spec.GetUnweighted())) {
			closed = append(closed, p.Number)
		}
	}
	if closed == nil {
		return nil
	}
	c, err := d.connect()
	if err != nil {
		return err
	}
	return election.AwaitSeals(ctx, c, closed, open)
}

func (d *Desk) readWeights(ctx context.Context, open []rollchange.OpenPoll, seen *sighting) error {
	c, err := d.connect()
	seen.cast = map[uint64]map[uint32]uint64{}
	for _, p := range open {
		if err == nil && p.IsByWeight() {
			seen.cast[p.Number], err = election.WeightsCast(ctx, c, p.Number)
		}
		if err == nil && p.IsByWeight() && p.Spec.Electorate != nil && seen.spent == nil {
			seen.spent, err = election.WeightsSpent(ctx, c, seen.unsealed)
		}
	}
	return err
}

// A sighting is what was read from the network for a plan, and is not in the store.
type sighting struct {
	counted   client.Roll
	unsealed  []*api.Job
	elections election.UnderWay
	// cast is by poll.
	cast  map[uint64]map[uint32]uint64
	spent map[uint32]uint64
}

// planChange also returns what it planned from.
func (d *Desk) planChange(id string, request rollchange.Request, seen sighting) (p *Poll, plan rollchange.Plan, open []rollchange.OpenPoll, err error) {
	err = d.db.Transact(func(tx *store.Tables) (err error) {
		if p, err = tx.Polls.Get(id); err != nil {
			return err
		}
		var unread error
		r := d.rollOf(p, tx.Members.Each(p, &unread), seen.counted)
		if p.Standing != nil {
			r.Guard = func(from, to uint32) ([]uint64, error) { return seen.elections.Guard(from, to, time.Now()) }
			open, err = openPolls(tx, p, seen)
			r.Open, err = open, cmp.Or(p.Need(Voting), err)
		}
		if err := cmp.Or(err, p.CheckIdle()); err != nil {
			return err
		}
		plan, err = r.Plan(request)
		return cmp.Or(unread, err)
	})
	return p, plan, open, err
}

func (d *Desk) rollOf(p *Poll, members iter.Seq[Member], counted client.Roll) rollchange.Roll {
	r := rollchange.Roll{State: &p.State, Job: p.Job, Members: members, Counted: counted, Origin: d.origin}
	if p.KeepsNumbers() {
		r.Registrar = d.registrar(p)
	}
	if p.Stage() != Opening { // a poll that is waiting for its key takes changes too
		r.Shut = p.Need(Voting)
	}
	return r
}

// settleChange needs what beginChange does. After an error the change is still under way, and after a refusal it is given up.
func (d *Desk) settleChange(ctx context.Context, id string, limit Limit) (refusal, err error) {
	p, err := d.db.Polls.Get(id)
	switch {
	case err != nil:
		return nil, err
	case p.IsBeingAmended():
		return d.settleAmendment(ctx, p, limit)
	case p.Issuing != nil && !p.Issuing.Entered:
		return d.settleIssuing(ctx, p)
	}
	return nil, nil
}

// readForAmendment brings a standing roll and its open polls up to date. It returns all the roll's unsealed polls if they matter.
func (d *Desk) readForAmendment(ctx context.Context, front string, request rollchange.Request) ([]*api.Job, error) {
	c, err := d.connect()
	if err != nil {
		return nil, err
	}
	p, err := d.readStanding(ctx, c, front)
	if err == nil && request.Delegate.Gives() && p.Standing.ProxiesEndMs == 0 {
		err = organising.New(c).CheckEndsProxies(ctx)
	}
	if err != nil {
		return nil, err
	}
	// Ending a stolen link waits for nothing that it can do without.
	if err := d.readOpenPolls(ctx, c, p, len(request.Join) > 0); err != nil || !(request.MayAdd() || len(request.Leave) > 0 || request.Delegate.Gives() || request.MoveMeetingEnd != 0) {
		return nil, err
	}
	return voting.New(c).UnsealedOf(ctx, p.Number)
}

// openPolls describes those of a standing roll to the core.
func openPolls(tx *store.Tables, front *Poll, seen sighting) (open []rollchange.OpenPoll, _ error) {
	known, err := pollsUnderWay(tx, front)
	if err != nil {
		return nil, err
	}
	unknown, err := unknownPolls(tx, front, seen.unsealed)
	if err != nil {
		return nil, err
	}
	for _, p := range append(known, unknown...) {
		o := rollchange.OpenPoll{ID: p.ID, Number: p.Number, Spec: p.Job.Spec(), Admitted: p.Admitted, Counted: p.Job.ElectorateLeft().Size, LacksTurnout: p.LacksTurnout(), InMeeting: p.InMeeting}
		o.LacksHistory, o.HasClosed, o.Cast = p.LacksHistory(), !time.Now().Before(p.Closes()), seen.cast[p.Number]
		o.ClosesMs = p.Job.ClosesMs()
		o.LacksTurnout = o.LacksTurnout || p.ID == "" // the store has marked nobody in a poll that it does not know
		if o.Spec.GetElectorate() != nil {
			o.Spent = seen.spent
		}
		if o.Shifts, err = tx.History.Shifts(p); err != nil {
			return nil, err
		}
		if o.Predecessors, err = tx.History.Predecessors(p); err != nil {
			return nil, err
		}
		open = append(open, o)
	}
	return open, nil
}

// pollsUnderWay returns those of a standing roll that were launched, and are not known to have closed.
func pollsUnderWay(tx *store.Tables, p *Poll) ([]*Poll, error) {
	polls, err := tx.Polls.OnRoll(p)
	slices.Reverse(polls)
	return slices.DeleteFunc(polls, func(p *Poll) bool { return p.IsRoll || p.IsElection || p.Stage() == Draft || p.HasClosed() }), err
}

// unknownPolls returns those that another copy of the store has launched. That changes no member, so this copy still passes for the latest.
func unknownPolls(tx *store.Tables, p *Poll, jobs []*api.Job) (unknown []*Poll, err error) {
	known, err := tx.Polls.OnRoll(p)
	for _, job := range jobs {
		if !slices.ContainsFunc(known, func(p *Poll) bool { return p.Number == job.GetId() }) {
			unknown = append(unknown, &Poll{Public: store.Public{Number: job.GetId()}, Roll: p.Roll, Job: job})
		}
	}
	return unknown, err
}

// readOpenPolls reads who has voted only if some may join, and members have changed since the poll's launch.
func (d *Desk) readOpenPolls(ctx context.Context, c *client.Client, front *Poll, mayJoin bool) error {
	open, err := pollsUnderWay(d.db.Tables, front)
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
