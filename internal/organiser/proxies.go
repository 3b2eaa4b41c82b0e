package organiser

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// The ledger takes a proxy's link in any poll of the roll, until the meeting's end that it has been told. Its giver then has no link. A console
// gives them one by itself. A register, which does not keep running, makes no more polls until it has been told to.

// A Proxy is one member's vote in another's hands.
type Proxy struct {
	Giver  Member `json:"giver"`
	Holder Member `json:"holder"`
}

// Proxies are all that a standing roll has.
type Proxies struct {
	// Held is by holder, in the roll's order.
	Held []Proxy `json:"held"`
	// Most is how many one member may hold, or 0 for any number. EndsMs is 0 while none is held.
	Most   uint32 `json:"most"`
	EndsMs int64  `json:"ends_ms"`
}

// Proxies takes a standing roll, or any of its polls.
func (d *Desk) Proxies(id string) (all Proxies, err error) {
	err = d.db.Transact(func(tx *store.Tables) error {
		p, err := tx.Polls.Get(id)
		if err != nil {
			return err
		}
		if p.Standing == nil {
			return rollchange.ErrNotStanding
		}
		givers, err := tx.Members.List(p, store.Givers)
		slices.SortStableFunc(givers, func(a, b Member) int { return int(a.Proxy.Holder) - int(b.Proxy.Holder) })
		all = Proxies{Held: []Proxy{}, Most: p.Standing.MostProxies}
		for _, giver := range givers {
			holder, err := tx.Members.List(p, store.WithID(giver.Proxy.Holder))
			if err != nil || len(holder) == 0 {
				return err
			}
			all.Held, all.EndsMs = append(all.Held, Proxy{giver, holder[0]}), p.Standing.ProxiesEndMs
		}
		return err
	})
	return all, err
}

// meetingLasts is from the first proxy, unless the organiser says otherwise, or a motion closes later.
const meetingLasts = 24 * time.Hour

const errMeetingOver = Problem("The meeting's end has passed. Choose a later one.")

// Dated returns a delegation with the meeting's end, if it gives a proxy and does not state that.
func (d *Desk) Dated(id string, g rollchange.Delegation) (*rollchange.Delegation, error) {
	if !g.Gives() {
		return &g, nil
	}
	held, err := d.Proxies(id)
	if err := cmp.Or(err, held.checkEnd(g.EndsMs)); err != nil {
		return nil, err
	}
	if g.EndsMs == 0 && held.EndsMs == 0 {
		motion, err := d.lastMotion(id)
		g.EndsMs = max(time.Now().Add(meetingLasts).UnixMilli(), motion.ClosesMs())
		return &g, err
	}
	return &g, nil
}

// withMeetingEnd comes once any earlier change is finished and the roll is read, since the end that a request gets depends on the proxies that are held.
func (d *Desk) withMeetingEnd(id string, request rollchange.Request) (_ rollchange.Request, err error) {
	if request.Delegate != nil {
		request.Delegate, err = d.Dated(id, *request.Delegate)
	} else if request.MoveMeetingEnd != 0 {
		err = d.checkMeetingEnd(id, request.MoveMeetingEnd)
	}
	return request, err
}

// lastMotion returns the record of the meeting's open motion that closes last, or nil.
func (d *Desk) lastMotion(id string) (last *api.Job, _ error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	open, err := pollsUnderWay(d.db.Tables, p)
	for _, poll := range open {
		if poll.InMeeting && poll.Job.ClosesMs() > last.ClosesMs() {
			last = poll.Job
		}
	}
	return last, err
}

// outlastingMotions refuses a plan whose new end for the proxies would cut their holders off in mid-motion.
func (d *Desk) outlastingMotions(id string) Destination {
	return func(planned rollchange.Plan, _ uint64) error {
		held, err := d.Proxies(id)
		motion, motionErr := d.lastMotion(id)
		for _, step := range planned.Amendment.Steps {
			if c := step.Change; c != nil && c.ProxiesEndMs != 0 && c.ProxiesEndMs != held.EndsMs && c.ProxiesEndMs < motion.ClosesMs() {
				return problemf("The proxies would end before poll %d closes, which is one of the meeting's motions. Choose a later end, or close that motion first.", motion.Id)
			}
		}
		return cmp.Or(err, motionErr)
	}
}

// Delegate gives or withdraws a proxy.
func (d *Desk) Delegate(ctx context.Context, id string, g rollchange.Delegation) error {
	if _, err := d.Proxies(id); err != nil {
		return err
	}
	return d.amend(ctx, id, rollchange.Request{Delegate: &g}, d.outlastingMotions(id))
}

// EndProxies gives each giver a link of their own again. It does nothing if no proxy is held.
func (d *Desk) EndProxies(ctx context.Context, id string) error {
	if all, err := d.Proxies(id); err != nil || len(all.Held) == 0 {
		return err
	}
	return d.Delegate(ctx, id, rollchange.Delegation{})
}

// checkMeetingEnd refuses a new end for the proxies that are held, if the ledger would, or if it has passed.
func (d *Desk) checkMeetingEnd(id string, endsMs int64) error {
	held, err := d.Proxies(id)
	if err == nil && len(held.Held) == 0 {
		return Problem("No proxy is held. State the meeting's end when you give the first.")
	}
	return cmp.Or(err, held.checkEnd(endsMs))
}

// checkEnd takes 0 for the end as it is.
func (held Proxies) checkEnd(endsMs int64) error {
	switch now := time.Now().UnixMilli(); {
	case records.HaveProxiesEnded(held.EndsMs, now):
		return rollchange.Error{Obstacle: rollchange.ProxiesLapsed}
	case records.HaveProxiesEnded(endsMs, now):
		return errMeetingOver
	}
	return nil
}

// MoveMeetingEnd does nothing if endsMs is 0, or is the end already.
func (d *Desk) MoveMeetingEnd(ctx context.Context, id string, endsMs int64) error {
	if held, err := d.Proxies(id); err != nil || endsMs == 0 || endsMs == held.EndsMs {
		return err
	}
	return d.amend(ctx, id, rollchange.Request{MoveMeetingEnd: endsMs}, d.outlastingMotions(id))
}

// CapProxies sets how many one member may hold.
func (d *Desk) CapProxies(id string, most uint32) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	all, err := d.Proxies(id)
	if err != nil {
		return err
	}
	held := map[uint32]uint32{}
	for _, proxy := range all.Held {
		if held[proxy.Holder.ID]++; most > 0 && held[proxy.Holder.ID] > most {
			return problemf("%s holds more proxies than that. Withdraw some first.", proxy.Holder.Label())
		}
	}
	return d.db.Set(id, func(p *Poll) { p.Standing.MostProxies = most })
}

// shortestMotion is the least time that the meeting's end may leave for one.
const shortestMotion = 2 * time.Minute

// withinMeeting has a motion close no later than the proxies end, so that they last as long as it does.
func withinMeeting(motion plan.Poll, e plan.Electorate) (plan.Poll, error) {
	ends := time.UnixMilli(e.ProxiesEndMs)
	closes, err := plan.ParseTime(motion.Closes, time.Now())
	switch {
	case err != nil || e.Proxies == 0 || !closes.After(ends):
	case time.Until(ends) < shortestMotion:
		return motion, Problem("The meeting is about to end, and its proxies with it. Choose a later end under Proxies, Rules.")
	default:
		motion.Closes = ends.UTC().Format(time.RFC3339)
	}
	return motion, nil
}

func isMeetingOver(p *Poll) bool { return p.Standing.ProxiesEndMs <= time.Now().UnixMilli() }

// haveProxiesLapsed waits for the seal of any poll that the proxies have outlasted, since their ballots may still be on the way.
func (d *Desk) haveProxiesLapsed(p *Poll) (bool, error) {
	if !p.IsRoll || p.Stage() != Voting || !isMeetingOver(p) || p.IsBeingAmended() || d.config.Registrar != nil {
		return false, nil
	}
	if givers, err := d.db.Members.List(p, store.Givers); err != nil || len(givers) == 0 {
		return false, err
	}
	open, err := pollsUnderWay(d.db.Tables, p)
	isOutlasted := func(poll *Poll) bool { return poll.Job != nil && poll.Job.ClosesMs() <= p.Standing.ProxiesEndMs }
	return err == nil && !slices.ContainsFunc(open, isOutlasted), err
}

// endLapsedProxies decides in its own turn, since a proxy may have been given, or the end moved, since p was read.
func (d *Desk) endLapsedProxies(ctx context.Context, p *Poll) error {
	if mayHave, err := d.haveProxiesLapsed(p); !mayHave {
		return err
	}
	d.acting.Lock()
	defer d.acting.Unlock()
	c, err := d.connect()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*patience)
	defer cancel()
	if p, err = d.readStanding(ctx, c, p.ID); err != nil { // a store that was restored may have an earlier end than the ledger's
		return err
	}
	if have, err := d.haveProxiesLapsed(p); !have {
		return err
	}
	return d.As(staff.Person{Name: staff.Nobody.Name, Role: staff.Deputy}).amendInTurn(ctx, p.ID, rollchange.Request{Delegate: &rollchange.Delegation{}}, nil)
}
