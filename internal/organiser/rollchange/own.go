package rollchange

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// ErrNotStanding refuses a request that a poll's own roll cannot carry out.
const ErrNotStanding = problem.Problem("That can be done only on a standing roll.")

func (c Census) plan(request Request) (*Issuing, error) {
	switch r := request.Renew; {
	case request.IsWhole, request.Delegate != nil, len(request.Leave) > 0, r != nil && (r.Group != "" || r.Weight != 0 || len(request.Join) > 0):
		return nil, ErrNotStanding
	case r != nil:
		return c.planReplacement(request)
	}
	return c.planAddition(request)
}

// draft treats the poll as its roll's only open one.
func (c Census) draft(request Request) *draft {
	c.Open = []OpenPoll{{Number: c.Job.GetId(), Spec: c.Job.Spec()}}
	return newDraft(c.Roll, request)
}

func (c Census) planReplacement(request Request) (*Issuing, error) {
	if len(c.holders) == 0 {
		return nil, Error{Obstacle: NoRoll}
	}
	old, err := c.find(request.Renew.Who)
	if err := cmp.Or(err, c.Shut); err != nil {
		return nil, err
	}
	if old >= c.next() {
		return nil, Error{Obstacle: NumberUnused, Number: old}
	}
	if !c.keepsNumbers() {
		return c.planV2Replacement(old, request)
	}
	holder, isHeld := c.holder(old)
	switch {
	case !isHeld:
		return nil, Error{Obstacle: HolderUnknown, Number: old}
	case max(holder.Generation, c.Ledger.Generations[old]) >= organising.Withdrawn-1:
		return nil, Error{Obstacle: NumberWithdrawn, Number: old}
	case c.isUntold(old):
		return nil, Error{Obstacle: UntoldReplacement, Number: old, Voter: holder.Voter}
	}
	renewed, err := c.renew(holder, request)
	if err != nil {
		return nil, err
	}
	change := &Change{Follows: c.Ledger.Revision, Generation: renewed.Generation, Digest: c.Ledger.Digest}
	// A store that is behind gets here only with the same address, and so leaves the list as it is.
	if c.CheckWhole() == nil {
		change.Digest, change.Own = c.digestWith([]Member{renewed}), true
	}
	return &Issuing{First: old, Voters: roll.Roll{renewed.Voter}, Replaces: &old, Change: change}, nil
}

// renew returns the holder as they will be.
func (c Census) renew(holder Member, request Request) (Member, error) {
	d := c.draft(request)
	if err := d.renew(holder); err != nil {
		return Member{}, err
	}
	renewed := d.changes[0].after
	if renewed.Identity() == holder.Identity() {
		return renewed, nil
	}
	_, err := d.check()
	return renewed, cmp.Or(c.CheckWhole(), err) // the new address may have a link that the store does not know of
}

func (c Census) planAddition(request Request) (*Issuing, error) {
	first, err := c.firstNumber(request.First)
	if err != nil {
		return nil, err
	}
	next, end := c.next(), uint64(first)+uint64(len(request.Join))
	takesSpares := end > uint64(next)
	switch {
	case end > uint64(c.Job.Spec().GetMaxVoters()):
		return nil, Error{Obstacle: NoSpareNumber}
	case first > next && c.isCounted():
		return nil, Error{Obstacle: NumberSkipped, Number: next}
	case takesSpares:
		if err := cmp.Or(c.Shut, c.CheckWhole()); err != nil {
			return nil, err
		}
	}
	u := &Issuing{First: first, Voters: slices.Clone(request.Join)}
	if first == 0 && end >= uint64(c.firstSize()) {
		u.Serials = c.Origin.Serials(int(c.firstSize()))
	}
	d := c.draft(request)
	if err := cmp.Or(d.checkNumbering(), d.checkNotListed(u.Members())); err != nil {
		return nil, err
	}
	newcomers, err := c.keepHolders(u, request)
	switch {
	case err != nil:
		return nil, err
	case len(newcomers) > 0 && c.isFirstRoll(u): // whose spelling the request's check covers
		if u.Voters, err = c.Origin.checkFirstRoll(u.Voters); err != nil {
			return nil, err
		}
		d.admit(u.Members())
		return u, d.checkGroups()
	case len(newcomers) == 0:
		return u, nil
	case !takesSpares: // they have had these numbers from another copy, which has asked about them and found them room
		d.DifferentPeople, d.Open = true, nil
	}
	if err := c.admit(d, newcomers); err != nil {
		return nil, err
	}
	for i, change := range d.changes {
		newcomers[i], u.Voters[change.after.ID-first] = change.after, change.after.Voter
	}
	if c.keepsNumbers() {
		u.Change, err = c.planListing(newcomers, u.End())
		return u, err
	}
	return u, c.planV2Addition(u, newcomers, request)
}

func (c Census) admit(d *draft, newcomers []Member) error {
	if c.Job.Spec().GetUnweighted() && slices.ContainsFunc(newcomers, func(v Member) bool { return v.Weight != 1 }) {
		return problem.Problem("This poll counts every ballot once, so each voter's weight must be 1.")
	}
	if d.Check != nil {
		if err := d.Check(c.WithRecalled(c.holders)); err != nil {
			return err
		}
	}
	d.admit(slices.Values(newcomers))
	_, err := d.check()
	return err
}

// firstNumber is the one that was asked for, if any was. It never takes the store's word
// for a poll whose numbers are not counted: an old copy would look just like the latest.
func (c Census) firstNumber(asked *uint32) (uint32, error) {
	switch {
	case asked != nil:
		return *asked, nil
	case c.isCounted():
		return c.next(), nil
	}
	return 0, Error{Obstacle: FirstNeeded}
}

func (c Census) isFirstRoll(u *Issuing) bool { return u.First == 0 && u.End() == c.firstSize() }

// keepHolders leaves each number that has its voter with that one, and refuses a list that says otherwise. It returns the others.
func (c Census) keepHolders(u *Issuing, request Request) (newcomers []Member, err error) {
	holders, retired, next := map[uint32]roll.Voter{}, c.Retired(), c.next()
	if c.isFirstRoll(u) { // which may be given whole, though a replaced number gets no pass again
		maps.Copy(holders, c.Former)
	}
	for _, v := range c.holders {
		if u.First <= v.Serial && v.Serial < u.End() {
			holders[v.Serial] = v.Voter
		}
	}
	for v := range u.Members() {
		had, isHeld := holders[v.Serial]
		_, isRetired := slices.BinarySearch(retired, v.Serial)
		if c.isFirstRoll(u) && c.Ledger.Generations[v.Serial] > 0 && isHeld { // whose address may have been corrected since
			v.Email = had.Email
		}
		switch {
		case isRetired && !(isHeld && c.isFirstRoll(u)):
			return nil, Error{Obstacle: NumberRetired, Number: v.Serial}
		case isHeld && request.contradicts(v.Voter, had):
			had.Row = v.Row
			return nil, Error{Obstacle: OtherHolder, Voter: had, Number: v.Serial}
		case isHeld:
			u.Voters[v.ID-u.First] = had
			continue
		case v.Serial < next:
			if err := c.checkCanTell(v.Serial, u, request); err != nil {
				return nil, err
			}
		}
		newcomers = append(newcomers, v)
	}
	return newcomers, nil
}

// contradicts compares only what was stated.
func (r Request) contradicts(v, had roll.Voter) bool {
	return (v.Key() != "" && had.Key() != "" && v.Identity() != had.Identity()) ||
		(!r.NoWeights && v.Weight != had.Weight) ||
		(!r.NoGroups && v.Group != had.Group)
}

// checkCanTell is for a number that has been given out, and that the store lacks.
// Only the whole of the poll's first roll can say whose it is.
func (c Census) checkCanTell(serial uint32, u *Issuing, request Request) error {
	spec := c.Job.Spec()
	allWeighOne := spec.GetMaxWeight() == uint64(spec.GetMaxVoters())
	switch {
	case c.isCounted() && serial >= c.firstSize():
		return Error{Obstacle: HolderUnknown, Number: serial}
	case request.NoWeights && !allWeighOne:
		return Error{Obstacle: WeightUnknown, Number: serial}
	case c.isCounted() && !c.isFirstRoll(u):
		return Error{Obstacle: NoRoll}
	}
	return nil
}

// planListing returns the change that tells the ledger of newcomers whose numbers are below end, unless it has that very list.
func (c Census) planListing(newcomers []Member, end uint32) (*Change, error) {
	change := &Change{Follows: c.Ledger.Revision, Digest: c.digestWith(newcomers), Own: true}
	if end > c.Counted.Size {
		change.Size = end
	} else if bytes.Equal(change.Digest, c.Ledger.Digest) {
		return nil, nil
	}
	return change, cmp.Or(c.Shut, c.CheckWhole())
}

// digestWith is that of the list once it has these members. It leaves out those whose links another copy has
// made. Their addresses are only the organiser's word, and a digest that had them would pass for proof.
func (c Census) digestWith(changed []Member) []byte {
	isChanged := map[uint32]bool{}
	for _, v := range changed {
		isChanged[v.Serial] = true
	}
	others := slices.DeleteFunc(slices.Clone(c.holders), func(v Member) bool { return isChanged[v.Serial] || c.LacksLink(v) })
	return c.DigestOf(c.Registrar, append(others, changed...))
}

// DigestOf is for a poll's own roll. It covers who has which number, and no generation. It is keyed, so that nobody can test a guess at the list.
func (s *State) DigestOf(registrar ed25519.PrivateKey, holders []Member) []byte {
	mac := hmac.New(sha256.New, registrar.Seed())
	fmt.Fprintln(mac, "quorumglass/v3/list")
	for _, v := range slices.SortedFunc(slices.Values(holders), func(a, b Member) int { return cmp.Compare(a.Serial, b.Serial) }) {
		fmt.Fprintf(mac, "%d %q %d %q\n", v.Serial, v.Identity(), v.Weight, v.Group)
	}
	for _, v := range s.Recalled {
		fmt.Fprintf(mac, "%q\n", v.Key())
	}
	fmt.Fprintf(mac, "%q\n", s.Reached)
	return mac.Sum(nil)
}
