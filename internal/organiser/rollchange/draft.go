package rollchange

import (
	"iter"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A draft is a change that is being worked out.
type draft struct {
	Roll
	Request
	heads *Headcount
	// listed has, by key, the members whom the request names. Absent are those whom a whole roll leaves out.
	listed map[string]Member
	absent []Member
	// directory has those whom it names in any other way than in Join.
	directory directory
	// isNumbered says that the members have member numbers. HasMembers is false only of a poll that began with none.
	isNumbered, hasMembers bool
	twins                  twins
	// givers are all whose proxy is held.
	givers []Member
	// elsewhere has the keys of those who have a link from another copy of the store, under a number that is not known.
	elsewhere map[string]bool
	// doubted are those whose link another copy of the store has changed.
	doubted  []Member
	suspects *suspects
	// lighterThanCast have voted in an open poll with more weight than they now have.
	lighterThanCast []Member
	// sharers are the members whose mail goes to the inbox of a renewal's address.
	sharers []Member

	// changes has those with a number first, and then the newcomers.
	changes []memberChange
	// movers is how many of the first changes take a member to other contests, or take weight from them. They must not have voted in the guarded polls.
	movers  int
	guarded []uint64
	// lighter has the voter numbers of the second kind.
	lighter []uint32
	// named, corrected and replaces are as in an [Amendment].
	named, corrected []Member
	replaces         *uint32
	// remakes says that the changes are to take the place of ones that this store has missed.
	remakes bool
}

// A memberChange has nobody before it if the member is new.
type memberChange struct {
	before *Member
	after  Member
}

func (c memberChange) joins() bool { return c.before == nil || c.before.Weight == 0 }

func (c memberChange) leaves() bool { return c.after.Weight == 0 && !c.joins() }

// isSuccession reports whether an address passes to another person. It cannot tell a successor from a corrected name.
func (c memberChange) isSuccession() bool { return c.after.MemberNo == "" && c.hasOtherName() }

func (c memberChange) hasOtherName() bool {
	return c.before != nil && c.before.Name != "" && c.before.Name != c.after.Name && c.before.Likeness() != c.after.Likeness()
}

// newDraft keeps only the members that the request concerns.
func newDraft(r Roll, request Request) *draft {
	d := &draft{Roll: r, Request: request, listed: map[string]Member{}, elsewhere: map[string]bool{}, directory: directoryFor(request.names()), twins: twinsOf(request.Join)}
	if r.Standing != nil {
		d.heads, d.suspects = NewHeadcount(r.Registrar, r.Job.Spec().GetBreakdowns()), newSuspects(request.Join, r.Standing.Former)
	} else {
		d.heads, d.suspects = &Headcount{crowds: organising.Crowds{}, groups: r.Job.Spec()}, newSuspects(request.Join, r.Corrected)
	}
	isNamed, inbox := request.keys(), request.Renew.inbox()
	count := func(v Member) {
		d.isNumbered, d.hasMembers = d.isNumbered || v.MemberNo != "", d.hasMembers || v.Key() != ""
		if d.heads.Add(v); inbox != "" && v.Weight > 0 && v.Inbox() == inbox {
			d.sharers = append(d.sharers, v)
		}
	}
	for v := range r.Members {
		count(v)
		d.directory.see(v)
		key := v.Key()
		if !isNamed[key] && (v.Weight > 0 || len(r.Open) > 0) {
			d.twins.see(v)
		}
		if slices.ContainsFunc(r.Open, func(p OpenPoll) bool { return max(p.Cast[v.Serial], p.Spent[v.Serial]) > v.Weight }) {
			d.lighterThanCast = append(d.lighterThanCast, v)
		}
		if v.Proxy.Given {
			d.givers = append(d.givers, v)
		}
		switch {
		case isNamed[key], v.Email == "" && request.Renew != nil && request.Renew.DropsEmail: // whose name may then be another's key
			d.listed[key] = v
		case request.IsWhole:
			d.absent = append(d.absent, v)
		default:
			d.suspects.see(v)
		}
		if r.Ledger.Generations[v.Serial] > v.Generation {
			d.doubted = append(d.doubted, v)
		}
	}
	for _, v := range r.Recalled {
		nobody := Member{ID: r.Job.Spec().GetMaxVoters(), Voter: v}
		count(nobody)
		d.suspects.see(nobody)
		d.elsewhere[v.Key()] = true
	}
	for _, address := range r.Reached {
		d.elsewhere[keyOf(address)] = true
	}
	return d
}

// names returns how it names members, but for those in Join.
func (r Request) names() []string {
	names := slices.Clone(r.Leave)
	if r.Renew != nil {
		names = append(names, r.Renew.Who)
	}
	if r.Delegate != nil {
		names = append(names, r.Delegate.Giver, r.Delegate.Holder)
	}
	return names
}

// keys has those of its list, and of any new address.
func (r Request) keys() map[string]bool {
	keys := map[string]bool{}
	for _, v := range r.Join {
		keys[v.Key()] = true
	}
	if r.Renew != nil {
		email, _ := checkedAddress(r.Renew.Email) // a bad one is refused later
		keys[keyOf(email)] = true
	}
	return keys
}

// inbox is that of its new address. It is empty of nil.
func (r *Renewal) inbox() string {
	if r == nil {
		return ""
	}
	email, _ := checkedAddress(r.Email) // a bad one is refused later
	return roll.Voter{Email: email}.Inbox()
}

// checkNotListed refuses any of these whose address, or name if they have none, has another number than the one that they are given.
func (d *draft) checkNotListed(candidates iter.Seq[Member]) error {
	for v := range candidates {
		key := v.Key()
		switch other, isListed := d.listed[key]; {
		case key == "": // voters with no name cannot be told apart
		case isListed && slices.Contains(d.Told, other.Serial), !isListed && d.elsewhere[key]:
			return Error{Obstacle: HasLink, Voter: v.Voter}
		case isListed && other.Serial != v.Serial:
			return Error{Obstacle: HasNumber, Voter: v.Voter, Number: other.Serial}
		}
	}
	return nil
}

// tally counts the changes.
func (d *draft) tally() (t Tally) {
	for _, c := range d.changes {
		switch {
		case c.leaves():
			t.Left++
		case c.after.Weight == 0: // was no member before either
		case c.joins():
			t.Joined++
		default:
			t.Renewed++
		}
	}
	return t
}
