package organiser

import (
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// The ledger takes a proxy's link in any poll of the roll, and for good. So the desk ends it with the meeting: when it is told to, or
// at the time that was stated. A console does that by itself. A register, which does not keep running, makes no more polls until it is done.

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

// meetingLasts is from the first proxy, unless the organiser says otherwise.
const meetingLasts = 24 * time.Hour

const errMeetingOver = Problem("The meeting's end has passed. Choose a later one.")

// Dated returns a delegation with the meeting's end, if it gives a proxy and does not state that.
func (d *Desk) Dated(id string, g rollchange.Delegation) (*rollchange.Delegation, error) {
	if !g.Gives() {
		return &g, nil
	}
	held, err := d.Proxies(id)
	switch now := time.Now(); {
	case err != nil:
		return nil, err
	case held.EndsMs != 0 && held.EndsMs <= now.UnixMilli(): // a later end would revive them for another meeting
		return nil, rollchange.Error{Obstacle: rollchange.ProxiesLapsed}
	case g.EndsMs != 0 && g.EndsMs <= now.UnixMilli():
		return nil, errMeetingOver
	case g.EndsMs == 0 && held.EndsMs == 0:
		g.EndsMs = now.Add(meetingLasts).UnixMilli()
	}
	return &g, nil
}

// Delegate gives or withdraws a proxy.
func (d *Desk) Delegate(ctx context.Context, id string, g rollchange.Delegation) error {
	dated, err := d.Dated(id, g)
	if err != nil {
		return err
	}
	return d.Amend(ctx, id, rollchange.Request{Delegate: dated})
}

// EndProxies gives each giver a link of their own again. It does nothing if no proxy is held.
func (d *Desk) EndProxies(ctx context.Context, id string) error {
	if all, err := d.Proxies(id); err != nil || len(all.Held) == 0 {
		return err
	}
	return d.Delegate(ctx, id, rollchange.Delegation{})
}

// SetProxyRules sets how many one member may hold, and moves the meeting's end, unless that is 0.
func (d *Desk) SetProxyRules(id string, most uint32, endsMs int64) error {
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
	if endsMs != 0 && endsMs <= time.Now().UnixMilli() {
		return errMeetingOver
	}
	return d.db.Set(id, func(p *Poll) {
		if p.Standing.MostProxies = most; endsMs != 0 {
			p.Standing.ProxiesEndMs = endsMs
		}
	})
}

func isMeetingOver(p *Poll) bool { return p.Standing.ProxiesEndMs <= time.Now().UnixMilli() }

// haveProxiesLapsed lets a motion that is open finish first.
func (d *Desk) haveProxiesLapsed(p *Poll) (bool, error) {
	if !p.IsRoll || p.Stage() != Voting || !isMeetingOver(p) || p.IsBeingAmended() || d.config.Registrar != nil {
		return false, nil
	}
	if givers, err := d.db.Members.List(p, store.Givers); err != nil || len(givers) == 0 {
		return false, err
	}
	open, err := pollsUnderWay(d.db.Tables, p)
	return err == nil && !slices.ContainsFunc(open, func(p *Poll) bool { return p.InMeeting }), err
}

// endLapsedProxies decides in its own turn, since a proxy may have been given, or the end moved, since p was read.
func (d *Desk) endLapsedProxies(ctx context.Context, p *Poll) error {
	if mayHave, err := d.haveProxiesLapsed(p); !mayHave {
		return err
	}
	d.acting.Lock()
	defer d.acting.Unlock()
	p, err := d.db.Polls.Get(p.ID)
	if err != nil {
		return err
	}
	if have, err := d.haveProxiesLapsed(p); !have {
		return err
	}
	return d.As(staff.Person{Name: staff.Nobody.Name, Role: staff.Deputy}).amendInTurn(ctx, p.ID, rollchange.Request{Delegate: &rollchange.Delegation{}}, nil)
}
