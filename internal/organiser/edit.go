package organiser

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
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
	// It also lets a whole roll end the links that a store which has missed changes cannot account for.
	VotesMayShow, Many bool
	// DifferentPeople is as in a [Consent]. AreNew refuses any in Join who is a member already.
	DifferentPeople, AreNew bool `json:"-"`
}

// mayAdd reports whether it could bring an open poll more voters, or more weight.
func (e Edit) mayAdd() bool { return len(e.Join) > 0 || (e.Renew != nil && e.Renew.Weight > 0) }

// A Renewal gives a member a new link. What it leaves at zero stays as it is.
type Renewal struct {
	Who, Email, Group string
	Weight            uint64
	// DropsEmail leaves them with no address.
	DropsEmail bool `json:",omitempty"`
	// VotesMayShow is for [Desk.AmendMember] to pass on.
	VotesMayShow bool `json:"-"`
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
	// named is as in an [Amendment].
	named []Voter
	// doubted are those whose link another copy of the store has changed.
	doubted []Voter
	// unmailed has the keys of those with no address, if the edit drops one.
	unmailed map[string]uint32
	suspects *suspects
	// shifts and predecessors have those of each open poll.
	shifts       map[*Poll]map[uint32]shift
	predecessors map[*Poll][]Voter
	// changes has those with a number first, and then the newcomers.
	changes []memberChange
}

// A memberChange has nobody before it if the member is new.
type memberChange struct {
	before *Voter
	after  Voter
}

func newEditor(s source, front *Poll, registrar ed25519.PrivateKey, edit Edit, open []*Poll) (e *editor, err error) {
	isNamed := map[string]bool{}
	for _, v := range edit.Join {
		isNamed[v.Key()] = true
	}
	for _, who := range edit.Leave {
		isNamed[keyOf(who)] = true
	}
	if r := edit.Renew; r != nil {
		isNamed[keyOf(r.Who)], isNamed[keyOf(r.Email)] = true, true
	}
	e = &editor{
		Edit: edit, front: front, listed: map[string]Voter{}, unmailed: map[string]uint32{},
		suspects: newSuspects(edit.Join, front.Standing.Former), shifts: map[*Poll]map[uint32]shift{}, predecessors: map[*Poll][]Voter{},
	}
	for _, p := range open {
		if e.shifts[p], err = p.shifts(s); err != nil {
			return nil, err
		}
		if e.predecessors[p], err = p.predecessors(s, e.shifts[p]); err != nil {
			return nil, err
		}
	}
	e.heads, err = front.countHeads(s, registrar, func(v Voter) {
		key := v.Key()
		if isNamed[key] {
			e.listed[key] = v
		} else if edit.IsWhole {
			e.absent = append(e.absent, v)
		} else {
			e.suspects.see(v)
		}
		if edit.Renew != nil && edit.Renew.DropsEmail && v.Email == "" {
			e.unmailed[key] = v.ID
		}
		if front.Ledger.Generations[v.Serial] > v.Generation {
			e.doubted = append(e.doubted, v)
		}
	})
	return e, err
}

// plan counts what the edit adds against the roll's open polls. A store that has missed changes can only catch up, or remake the roll.
func (e *editor) plan(open []*Poll) (*Amendment, error) {
	isCurrent := e.heads.matches(e.front.Ledger.Digest)
	if err := cmp.Or(e.leave(), e.renew(), e.join()); err != nil {
		if !isCurrent && !e.IsWhole {
			err = RollError{Obstacle: StaleRoll}
		}
		return nil, err
	}
	a, after := e.amendment()
	switch {
	case isCurrent:
		return a, cmp.Or(e.checkNewcomers(open, a), e.checkSafe(after.crowds, a), e.admitTo(open, a))
	case after.matches(e.front.Ledger.Digest):
		return e.catchUp(a), nil
	case !e.IsWhole:
		return nil, RollError{Obstacle: StaleRoll}
	}
	if err := e.remake(open); err != nil {
		return nil, err
	}
	a, after = e.amendment()
	a.Remakes = true
	return a, cmp.Or(e.checkNewcomers(open, a), e.checkSafe(after.crowds, a))
}

func (e *editor) reissue(before Voter, as roll.Voter) {
	after := before
	after.Voter, after.Generation = as, records.NextGeneration(max(before.Generation, e.front.Ledger.Generations[before.Serial]), as.Weight == 0)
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
		if gone := v.Voter; gone.Weight > 0 || !records.IsVacant(v.Generation) { // version 3.0 did not mark its leavers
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
	if r.DropsEmail {
		if v.Email = ""; v.Name == "" {
			return Problem("This member has no name, and so needs an address.")
		}
		if other, isTaken := e.unmailed[v.Key()]; isTaken && other != before.ID {
			return RollError{Obstacle: AddressTaken, Voter: v}
		}
	}
	if other, isTaken := e.listed[v.Key()]; isTaken && other.Weight == 0 {
		return RollError{Obstacle: LeaversAddress, Voter: v}
	} else if isTaken && other.ID != before.ID {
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
		case e.IsWhole && v.Name != "" && before.Name == "" && e.heads.crowdOf(before.Voter) == e.heads.crowdOf(v):
			before.Name = v.Name
			e.named = append(e.named, before)
		case e.IsWhole && v.Name != "" && keyOf(v.Name) != keyOf(before.Name): // the address may have passed to a successor
			e.reissue(before, v)
		case before.Weight > 0 && (e.AreNew || (v.Name != "" && before.Name != "" && v.Likeness() != before.Likeness())):
			return RollError{Obstacle: HasNumber, Voter: v, Number: before.Serial}
		case e.heads.crowdOf(before.Voter) == e.heads.crowdOf(v):
		case before.Weight == 0, e.IsWhole:
			v.Name = cmp.Or(v.Name, before.Name)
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

// amendment takes a headcount through the changes, and notes its digest after as many as one write can hold.
func (e *editor) amendment() (*Amendment, *headcount) {
	a, heads, ledger := &Amendment{Named: e.named}, e.heads.clone(), e.front.Ledger
	addStep := func() {
		change := &Change{Follows: ledger.Revision + uint64(len(a.Steps)), Size: max(heads.numbers, ledger.Size), Digest: heads.namedDigest()}
		a.Steps = append(a.Steps, step{change, len(a.Members)})
	}
	for _, v := range e.named {
		heads.add(v)
		v.Name = ""
		heads.remove(v)
	}
	if len(e.named) > 0 && len(e.changes) == 0 {
		addStep()
	}
	for i, c := range e.changes {
		if c.before != nil {
			heads.remove(*c.before)
		}
		if c.isSuccession() {
			a.Predecessors = append(a.Predecessors, *c.before)
		}
		heads.add(c.after)
		switch a.Members = append(a.Members, c.after); {
		case c.after.Weight == 0 && c.joins(): // was no member before either
		case c.after.Weight == 0:
			a.Left++
		case c.joins():
			a.Joined++
		default:
			a.Renewed++
		}
		if isFull := c.after.Generation > 0 && (i+1)%records.MaxGenerations == 0; isFull || i+1 == len(e.changes) {
			addStep()
		}
	}
	return a, heads
}

func (c memberChange) joins() bool { return c.before == nil || c.before.Weight == 0 }

// checkSafe never keeps a member from leaving, though that can make a weight rare. The next poll is refused instead.
func (e *editor) checkSafe(after organising.Crowds, a *Amendment) error {
	before := e.heads.crowds
	if ended := a.Left + a.Renewed; e.IsWhole && !e.Many && ended > max(int(before.Size().Voters)/10, 1) {
		return RollError{Obstacle: EndsMany, Count: uint64(ended)}
	}
	isRare := func(v Voter) bool { return v.Weight > 0 && after[e.heads.crowdOf(v.Voter)] < organising.LeastHolders }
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
func (e *editor) admitTo(open []*Poll, a *Amendment) error {
	before := e.heads.crowds.Size()
	a.Admitted = map[string]organising.Size{}
	for _, p := range open {
		var more organising.Size
		for _, c := range e.changes {
			held := e.shifts[p][c.after.ID].then.Weight
			if c.before != nil {
				held = max(held, c.before.Weight)
			}
			if more.Weight += c.after.Weight - min(held, c.after.Weight); held == 0 && c.after.Weight > 0 {
				more.Voters++
			}
		}
		all := organising.Size{Voters: max(p.Admitted.Voters, before.Voters) + more.Voters, Weight: max(p.Admitted.Weight, before.Weight) + more.Weight}
		switch spec := p.job.Spec(); {
		case spec == nil:
			return Problem("A poll of this roll is just being launched. Try again in a moment.")
		case more.Voters > 0 && all.Voters > spec.MaxVoters, more.Weight > 0 && !spec.Unweighted && all.Weight > spec.MaxWeight:
			return RollError{Obstacle: OpenPollFull, Count: p.Number}
		}
		a.Admitted[p.ID] = all
	}
	return nil
}
