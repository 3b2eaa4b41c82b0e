package organiser

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// An Edit is what an organiser asks of a standing roll. Members are named by address, or by name if they have none.
// What is so already is passed over, so only a Renewal does anything when it is asked for again.
type Edit struct {
	Join  roll.Roll
	Leave []string
	Renew *Renewal
	// IsWhole says that Join is the whole roll. Members then get its weights and groups, and all others leave.
	IsWhole bool
	// NoWeights says that Join has only default weights, which will not do for a roll that has others.
	NoWeights bool
	// VotesMayShow admits weights that too few have, and Many admits a whole roll that ends over a tenth of the links.
	VotesMayShow, Many bool
}

// mayAdd reports whether it could bring an open poll more voters, or more weight.
func (e Edit) mayAdd() bool { return len(e.Join) > 0 || (e.Renew != nil && e.Renew.Weight > 0) }

// A Renewal gives a member a new link. What it leaves at zero stays as it is.
type Renewal struct {
	Who, Email, Group string
	Weight            uint64
}

func keyOf(who string) string { return roll.Voter{Name: who}.Key() }

// An editor works out an [Amendment], and changes nothing.
type editor struct {
	Edit
	front *Poll
	heads *headcount
	// listed has, by key, the members whom the edit names. Absent are those whom a whole roll leaves out.
	listed map[string]Voter
	absent []Voter
	// namesakes has the present members who are not among those to join, by a name or a former address that one of those has.
	namesakes map[string]Voter
	// changes has those with a number first, and then the newcomers.
	changes []memberChange
}

// A memberChange has nobody before it if the member is new.
type memberChange struct {
	before *Voter
	after  Voter
}

func newEditor(s source, front *Poll, registrar ed25519.PrivateKey, edit Edit) (e *editor, err error) {
	isNamed, isJoining, formerKeys := map[string]bool{}, map[string]bool{}, map[uint32]string{}
	for _, v := range edit.Join {
		isNamed[v.Key()], isJoining[keyOf(v.Name)] = true, v.Name != ""
		if id, isFormer := front.Standing.Former[v.Key()]; isFormer {
			formerKeys[id] = v.Key()
		}
	}
	for _, who := range edit.Leave {
		isNamed[keyOf(who)] = true
	}
	if r := edit.Renew; r != nil {
		isNamed[keyOf(r.Who)], isNamed[keyOf(r.Email)] = true, true
	}
	e = &editor{Edit: edit, front: front, listed: map[string]Voter{}, namesakes: map[string]Voter{}}
	e.heads, err = front.countHeads(s, registrar, func(v Voter) {
		if key := v.Key(); isNamed[key] {
			e.listed[key] = v
		} else if edit.IsWhole {
			e.absent = append(e.absent, v)
		} else if former, isBack := formerKeys[v.ID]; isBack && v.Weight > 0 {
			e.namesakes[former] = v
		} else if len(edit.Join) > 0 && v.Weight > 0 && isJoining[keyOf(v.Name)] {
			e.namesakes[keyOf(v.Name)] = v
		}
	})
	return e, err
}

// plan refuses a store that has missed changes, unless the edit gives it the ledger's very list. Then nothing is left to send.
// It counts what the edit adds against the roll's open polls.
func (e *editor) plan(open []*Poll) (*Amendment, error) {
	ledger, before := e.front.Ledger, maps.Clone(e.heads.crowds)
	isCurrent := e.heads.matches(ledger.Digest)
	if err := cmp.Or(e.leave(), e.renew(), e.join()); err != nil {
		if !isCurrent {
			err = RollError{Obstacle: StaleRoll}
		}
		return nil, err
	}
	a := e.amendment(ledger.Revision)
	switch {
	case isCurrent:
		return a, cmp.Or(e.checkNamesakes(), e.checkSafe(before, a), e.admitTo(open, before.Size(), a))
	case !e.heads.matches(ledger.Digest):
		return nil, RollError{Obstacle: StaleRoll}
	}
	for i, v := range a.Members {
		a.Members[i].Generation = ledger.Generations[v.Serial]
	}
	a.Steps = []step{{End: len(a.Members)}}
	return a, nil
}

func (e *editor) reissue(before Voter, as roll.Voter) {
	after := before
	after.Voter, after.Generation = as, max(before.Generation, e.front.Ledger.Generations[before.Serial])+1
	e.changes = append(e.changes, memberChange{&before, after})
}

func (e *editor) leave() error {
	for _, who := range e.Leave {
		v, isListed := e.listed[keyOf(who)]
		if !isListed {
			return RollError{Obstacle: NotListed, Voter: roll.Voter{Name: who}}
		}
		if !slices.Contains(e.absent, v) {
			e.absent = append(e.absent, v)
		}
	}
	for _, v := range e.absent {
		if gone := v.Voter; gone.Weight > 0 {
			gone.Weight = 0
			e.reissue(v, gone)
		}
	}
	return nil
}

func (e *editor) renew() error {
	r := e.Renew
	if r == nil {
		return nil
	}
	before := e.listed[keyOf(r.Who)]
	if before.Weight == 0 {
		return RollError{Obstacle: NotListed, Voter: roll.Voter{Name: r.Who}}
	}
	v := before.Voter
	v.Email, v.Group, v.Weight = cmp.Or(r.Email, v.Email), cmp.Or(r.Group, v.Group), cmp.Or(r.Weight, v.Weight)
	if other, isTaken := e.listed[v.Key()]; isTaken && other.ID != before.ID {
		return RollError{Obstacle: AddressTaken, Voter: v}
	}
	v, err := e.placed(v)
	e.reissue(before, v)
	return err
}

func (e *editor) join() error {
	for crowd, members := range e.heads.crowds {
		if e.NoWeights && members > 0 && crowd.Weight != e.front.Standing.Decimals.One() {
			return RollError{Obstacle: WeightUnknown}
		}
	}
	var newcomers roll.Roll
	for _, v := range e.Join {
		v, err := e.placed(v)
		switch before, isListed := e.listed[v.Key()]; {
		case err != nil:
			return err
		case !isListed:
			newcomers = append(newcomers, v)
		case e.IsWhole && v.Name != "" && keyOf(v.Name) != keyOf(before.Name): // the address may have passed to a successor
			e.reissue(before, v)
		case e.heads.crowdOf(before.Voter) == e.heads.crowdOf(v):
		case before.Weight == 0, e.IsWhole:
			e.reissue(before, v)
		default:
			return RollError{Obstacle: HasNumber, Voter: v, Number: before.Serial}
		}
	}
	if int(e.heads.numbers)+len(newcomers) > records.MaxRollSize {
		return problemf("A roll can have had at most %d members.", records.MaxRollSize)
	}
	for v := range numbered(newcomers, e.heads.numbers, nil) {
		e.changes = append(e.changes, memberChange{after: v})
	}
	return nil
}

func (e *editor) placed(v roll.Voter) (roll.Voter, error) {
	spelt, _, ok := v.In(e.front.job.Spec())
	if !ok {
		return v, RollError{Obstacle: InNoGroup, Voter: v}
	}
	return spelt, nil
}

// amendment takes the headcount through the changes, and notes its digest after as many as one write can hold.
func (e *editor) amendment(revision uint64) *Amendment {
	a := new(Amendment)
	for i, c := range e.changes {
		if c.before != nil {
			e.heads.remove(*c.before)
		}
		e.heads.add(c.after)
		switch a.Members = append(a.Members, c.after); {
		case c.after.Weight == 0:
			a.Left++
		case c.joins():
			a.Joined++
		default:
			a.Renewed++
		}
		if isFull := c.before != nil && (i+1)%records.MaxGenerations == 0; isFull || i+1 == len(e.changes) {
			change := &Change{Follows: revision + uint64(len(a.Steps)), Size: e.heads.numbers, Digest: e.heads.digest()}
			a.Steps = append(a.Steps, step{change, i + 1})
		}
	}
	return a
}

func (c memberChange) joins() bool { return c.before == nil || c.before.Weight == 0 }

// checkNamesakes refuses a newcomer who looks like a member under another address. A name alone is not enough, since a large roll
// has many alike. It is if one of the two has no address, or if the list repeats other members, and so should have had this one.
func (e *editor) checkNamesakes() error {
	repeatsMembers := slices.ContainsFunc(e.Join, func(v roll.Voter) bool { return e.listed[v.Key()].Weight > 0 })
	for _, c := range e.changes {
		member := cmp.Or(e.namesakes[c.after.Key()], e.namesakes[keyOf(c.after.Name)])
		if member.Weight > 0 && c.joins() && (repeatsMembers || member.Email == "" || c.after.Email == "") {
			return RollError{Obstacle: Namesake, Voter: member.Voter}
		}
	}
	return nil
}

// checkSafe never keeps a member from leaving, though that can make a weight rare. The next poll is refused instead.
func (e *editor) checkSafe(before client.Crowds, a *Amendment) error {
	if ended := a.Left + a.Renewed; e.IsWhole && !e.Many && ended > max(int(before.Size().Voters)/10, 1) {
		return RollError{Obstacle: EndsMany, Count: uint64(ended)}
	}
	after := e.heads.crowds
	isRare := func(v Voter) bool { return v.Weight > 0 && after[e.heads.crowdOf(v.Voter)] < client.LeastHolders }
	for _, c := range e.changes {
		isNew := c.after.Weight > 0 && (c.before == nil || e.heads.crowdOf(c.before.Voter) != e.heads.crowdOf(c.after.Voter))
		leavesFew := !c.joins() && isRare(*c.before) && after[e.heads.crowdOf(c.before.Voter)] > 0
		// A second weight also exposes the small groups of a roll that had only one.
		if isNew && !e.VotesMayShow && (isRare(c.after) || leavesFew || !before.IsWeighted()) && after.Exposed() > 0 {
			return RollError{Obstacle: Exposed}
		}
	}
	return nil
}

// admitTo refuses more than an open poll has room for, since whoever voted last would be turned away. One who leaves may have voted, and so frees none.
func (e *editor) admitTo(open []*Poll, before client.Size, a *Amendment) error {
	var more uint64
	for _, c := range e.changes {
		if more += c.after.Weight; c.before != nil {
			more -= min(c.before.Weight, c.after.Weight)
		}
	}
	for _, p := range open {
		p.Admitted = client.Size{Voters: max(p.Admitted.Voters, before.Voters) + uint32(a.Joined), Weight: max(p.Admitted.Weight, before.Weight) + more}
		switch spec := p.job.Spec(); {
		case spec == nil:
			return Problem("A poll of this roll is just being launched. Try again in a moment.")
		case e.IsWhole && a.Joined > 0 && a.Left > 0: // which is how a changed address looks, and that member could vote twice
			return RollError{Obstacle: MayHaveMoved, Count: p.Number}
		case a.Joined > 0 && p.Admitted.Voters > spec.MaxVoters, more > 0 && !spec.Unweighted && p.Admitted.Weight > spec.MaxWeight:
			return RollError{Obstacle: OpenPollFull, Count: p.Number}
		}
	}
	return nil
}
