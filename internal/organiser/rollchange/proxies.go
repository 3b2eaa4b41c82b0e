package rollchange

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A proxy is the giver's own voter number at a new generation, whose link goes to another member. So the ledger counts
// the number once whoever holds it. A link changes hands only with a new generation, and a proxy's is of the kind that the ledger ends.

// A Proxy is zero for a member who has their own link. Holder is a [Member.ID].
type Proxy struct {
	Given  bool   `json:"given"`
	Holder uint32 `json:"holder"`
}

// A Delegation gives a proxy. With no Holder it withdraws one, and with no Giver either, all.
type Delegation struct {
	Giver, Holder string
	// EndsMs is when the meeting ends, and all the roll's proxies with it. Zero leaves that as it is.
	EndsMs int64 `json:"-"`
	// OtherPollsToo says that the holder may vote for the giver in open polls that are not the meeting's.
	OtherPollsToo bool `json:"-"`
}

// Gives is false of nil.
func (g *Delegation) Gives() bool { return g != nil && g.Holder != "" }

// proxiesEndMs is 0 if the request leaves the meeting's end as it is.
func (r Request) proxiesEndMs() int64 {
	if r.Delegate.Gives() {
		return r.Delegate.EndsMs
	}
	return r.MoveMeetingEnd
}

// checkProxiesEnd leaves a meeting's motions to the console, which holds even the first proxy to those.
func (d *draft) checkProxiesEnd() error {
	for _, p := range d.Open {
		if end := d.proxiesEndMs(); end != 0 && len(d.givers) > 0 && !p.InMeeting && organising.EndsProxiesWithin(d.Standing.ProxiesEndMs, end, p.ClosesMs) {
			return Error{Obstacle: ProxiesEndMidPoll, Count: p.Number}
		}
	}
	return nil
}

func (d *draft) delegate() error {
	g := d.Delegate
	if g == nil {
		return nil
	}
	if g.Giver == "" && g.Holder == "" {
		for _, giver := range d.givers {
			d.handTo(giver, Proxy{})
		}
		return nil
	}
	giver, err := d.findPresent(g.Giver)
	if err != nil {
		return err
	}
	var proxy Proxy
	if g.Gives() {
		holder, err := d.findPresent(g.Holder)
		if proxy = (Proxy{Given: true, Holder: holder.ID}); err == nil && giver.Proxy != proxy {
			err = d.checkMayHold(giver, holder)
		}
		if err != nil {
			return err
		}
	}
	if giver.Proxy != proxy {
		d.handTo(giver, proxy)
	}
	return nil
}

func (d *draft) findPresent(who string) (Member, error) {
	v, err := d.directory.find(who)
	if err == nil && v.Weight == 0 {
		err = Error{Obstacle: NotListed, Voter: roll.Voter{Name: who}}
	}
	return v, err
}

func (d *draft) handTo(giver Member, proxy Proxy) {
	d.reissue(giver, giver.Voter)
	d.changes[len(d.changes)-1].after.Proxy = proxy
}

func (d *draft) heldBy(holder Member) (count uint32) {
	for _, giver := range d.givers {
		if giver.Proxy.Holder == holder.ID {
			count++
		}
	}
	return count
}

// checkMayHold allows no chains, by which a vote could reach somebody whom its member never chose.
func (d *draft) checkMayHold(giver, holder Member) error {
	other := slices.IndexFunc(d.Open, func(p OpenPoll) bool { return !p.InMeeting })
	switch most := d.Standing.MostProxies; {
	case giver.ID == holder.ID:
		return problem.Problem("A member cannot hold their own proxy.")
	case holder.Proxy.Given:
		return Error{Obstacle: HolderHasGiven, Voter: holder.Voter}
	case d.heldBy(giver) > 0:
		return Error{Obstacle: GiverHolds, Voter: giver.Voter}
	case most > 0 && d.heldBy(holder) >= most:
		return Error{Obstacle: HoldsEnough, Voter: holder.Voter, Count: uint64(most)}
	case other >= 0 && !d.Delegate.OtherPollsToo:
		return Error{Obstacle: OtherPollOpen, Voter: giver.Voter, Count: d.Open[other].Number}
	}
	return nil
}

// followHolders comes after all other edits. A holder's link carries their proxies, so whoever has the old one has those too, and they all get new ones.
// A proxy ends if its holder leaves, or if either's place passes to another name.
func (d *draft) followHolders() {
	changeOf := map[uint32]int{}
	for i, c := range d.changes {
		changeOf[c.after.ID] = i
	}
	ends := func(id uint32) bool {
		i, isChanged := changeOf[id]
		return isChanged && (d.changes[i].leaves() || d.changes[i].hasOtherName())
	}
	for _, giver := range d.givers {
		at, isChanged := changeOf[giver.ID]
		if _, hasHolderChanged := changeOf[giver.Proxy.Holder]; hasHolderChanged && !isChanged {
			at = len(d.changes)
			d.reissue(giver, giver.Voter)
		}
		if ends(giver.ID) || ends(giver.Proxy.Holder) {
			d.changes[at].after.Proxy = Proxy{}
		}
	}
}
