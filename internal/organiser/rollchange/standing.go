package rollchange

import (
	"cmp"

	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// An Amendment is the plan of a standing roll's change.
type Amendment struct {
	Tally
	// Members are as they will be. So many of them are Entered in the table, and Steps are left for the rest.
	Members []Member `json:"members"`
	Entered int      `json:"entered,omitempty"`
	Steps   []Step   `json:"steps,omitempty"`
	// Named are members who had no name, and get one. They keep their links.
	Named []Member `json:"named,omitempty"`
	// Corrected keep their links too, and the ledger is told nothing of them.
	Corrected []Member `json:"corrected_members,omitempty"`
	// Replaces is the id of the member whose link the organiser asked to have replaced, if any.
	Replaces *uint32 `json:"replaces,omitempty"`
	// Predecessors are those whose places pass to others.
	Predecessors []Member `json:"predecessors,omitempty"`
	// Admitted is what the open polls' will be, by their ids.
	Admitted map[string]organising.Size `json:"admitted,omitempty"`
	// Electorates are the sizes to give the open contests, once the steps are made.
	Electorates election.Sizes `json:"electorates,omitzero"`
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
	// Updated counts those who keep their link, with another name or profile.
	Updated int `json:"updated,omitempty"`
}

// A Step is one write, for the members up to End. It has no Change if another copy of the store has made that.
type Step struct {
	Change *Change `json:"change,omitempty"`
	End    int     `json:"end"`
}

// IsUnsettled reports whether some of its writes may be yet to be made. It is false of nil.
func (a *Amendment) IsUnsettled() bool { return a != nil && len(a.Steps) > 0 }

// planStanding lets a store that has missed changes only catch up, or remake the roll.
func (d *draft) planStanding() (a *Amendment, err error) {
	isCurrent := d.heads.Matches(d.Ledger.Digest)
	if err := d.editStanding(); err != nil {
		if !isCurrent && !d.IsWhole {
			err = Error{Obstacle: StaleRoll}
		}
		return nil, err
	}
	unmoved := d.guardMoves()
	a, after := d.amendment()
	switch {
	case isCurrent:
	case after.Matches(d.Ledger.Digest):
		a.Electorates = d.electorates(d.Ledger.Revision, after.crowds) // the other copy may have been cut short
		return d.catchUp(a), nil
	case !d.IsWhole:
		return nil, Error{Obstacle: StaleRoll}
	default:
		if err := d.remake(); err != nil {
			return nil, err
		}
		a, _ = d.amendment()
	}
	a.Electorates = d.electorates(d.Ledger.Revision+uint64(len(a.Steps)), after.crowds)
	a.Admitted, err = d.check()
	return a, cmp.Or(unmoved, err)
}

func (d *draft) editStanding() error {
	if err := cmp.Or(d.checkNumbering(), d.leave(), d.checkProxiesEnd(), d.delegate()); err != nil {
		return err
	}
	if d.Renew != nil {
		member, err := d.directory.find(d.Renew.Who)
		if err == nil {
			d.replaces, err = &member.ID, d.renew(member)
		}
		if err != nil {
			return err
		}
	}
	for crowd := range d.heads.crowds {
		if d.NoWeights && crowd.Weight != d.Standing.Decimals.One() {
			return Error{Obstacle: WeightUnknown}
		}
	}
	newcomers, err := d.rejoin()
	if err != nil {
		return err
	}
	if int(d.heads.numbers)+len(newcomers) > records.MaxRollSize {
		return problem.Newf("A roll can have had at most %d members.", records.MaxRollSize)
	}
	d.followHolders()
	d.admit(Numbered(newcomers, d.heads.numbers, nil))
	return nil
}

// amendment takes a headcount through the changes, and notes its digest after as many as one write can hold.
func (d *draft) amendment() (*Amendment, *Headcount) {
	a, heads := &Amendment{Tally: d.tally(), Named: d.named, Corrected: d.corrected, Remakes: d.remakes}, d.heads.clone()
	a.Updated, a.Replaces = len(d.corrected), d.replaces
	addStep := func() {
		change := &Change{Follows: d.Ledger.Revision + uint64(len(a.Steps)), Size: max(heads.numbers, d.Ledger.Size), Digest: heads.namedDigest()}
		if len(a.Steps) == 0 {
			change.UnlessVotedIn, change.Lighter, change.ProxiesEndMs = d.guarded, d.lighter, d.proxiesEndMs()
		}
		a.Steps = append(a.Steps, Step{change, len(a.Members)})
	}
	for _, v := range d.named {
		heads.Add(v)
		v.Name = ""
		heads.remove(v)
	}
	if (len(d.named) > 0 || d.proxiesEndMs() != 0) && len(d.changes) == 0 {
		addStep()
	}
	for i, c := range d.changes {
		if heads.apply(c); c.after.Proxy.Given {
			c.after.Generation = records.AsProxy(c.after.Generation)
		}
		if a.Members = append(a.Members, c.after); c.isSuccession() {
			a.Predecessors = append(a.Predecessors, *c.before)
		}
		if isFull := c.after.Generation > 0 && (i+1)%records.MaxGenerations == 0; isFull || i+1 == d.movers || i+1 == len(d.changes) {
			addStep()
		}
	}
	return a, heads
}

// Every change to a member raises their generation. So a store that has missed changes still knows who holds each number
// whose generation it has, and only the others are in doubt. If their links are all ended, nobody is left with two.

// catchUp is for a request that gives such a store the ledger's very list. Nothing is left to send.
func (d *draft) catchUp(a *Amendment) *Amendment {
	for i, v := range a.Members {
		a.Members[i].Generation = d.Ledger.Generations[v.Serial]
		if v.Weight > 0 && a.Members[i].Generation > v.Generation { // it was changed more often than this store has seen
			v.Name = "whoever had " + v.Label() + " before"
			a.Predecessors = append(a.Predecessors, v)
		}
	}
	a.Steps = []Step{{End: len(a.Members)}}
	return a
}

// remake adds to a whole roll's changes, so that each number in doubt gets a new link or has none.
// Members may change numbers by that, so no poll may be open.
func (d *draft) remake() error {
	ledger, isChanged := d.Ledger, map[uint32]bool{}
	for _, generation := range ledger.Generations {
		if generation == organising.Withdrawn { // by a program, which keeps its own list
			return Error{Obstacle: StaleRoll}
		}
	}
	asked := d.changes
	for i, c := range asked {
		if isChanged[c.after.ID] = true; c.before == nil && c.after.ID < ledger.Size {
			asked[i].after.Generation = records.NextGeneration(ledger.Generations[c.after.Serial], false)
		}
	}
	d.changes, d.named, d.remakes = nil, nil, true // those who lack a name get it at the next update
	for _, v := range d.doubted {
		if !isChanged[v.ID] {
			d.reissue(v, v.Voter)
		}
	}
	d.changes = append(d.changes, asked...)
	for id := d.heads.numbers; id < ledger.Size; id++ {
		if !isChanged[id] {
			d.changes = append(d.changes, memberChange{after: Member{ID: id, Serial: id, Generation: records.NextGeneration(ledger.Generations[id], true)}})
		}
	}
	var ended uint64
	for i, c := range d.changes {
		d.changes[i].after.Proxy = Proxy{} // which may have been withdrawn
		ended += uint64(min(c.after.Generation, 1))
	}
	switch {
	case len(d.changes) == 0:
		return Error{Obstacle: StaleRoll}
	case len(d.Open) > 0:
		return Error{Obstacle: RemakeMustWait, Count: d.Open[0].Number}
	case !d.Many:
		return Error{Obstacle: RemakeEndsLinks, Count: ended}
	}
	return nil
}
