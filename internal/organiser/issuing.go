package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"database/sql"
	"errors"
	"iter"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// An Issuing is the giving out of voter numbers. It is stored before the network hears of it,
// and stays until its passes can reach their voters, so that it can be finished after any crash.
type Issuing struct {
	// Voters get the numbers from First on. If they begin with the poll's first roll, Serials has the order of its numbers.
	First   uint32    `json:"first"`
	Voters  roll.Roll `json:"voters"`
	Serials []uint32  `json:"serials,omitempty"`
	// Either a number is revoked, or the roll grows, or the network has nothing to count.
	Replaces *uint32                 `json:"replaces,omitempty"`
	Grows    *organising.Enlargement `json:"grows,omitempty"`
	// Change is set in a poll of version 3, where it takes the place of Grows.
	Change *Change `json:"change,omitempty"`

	// File is where a command is to write the passes, and Asked a digest by which it knows itself when it is run again.
	// The console has neither, and is done once the voters are Entered in the table of members.
	File    string `json:"file,omitempty"`
	Asked   string `json:"asked,omitempty"`
	Entered bool   `json:"entered,omitempty"`
	// Unwritten says that every try at writing File has failed. Otherwise entered passes may have been written, and moved away since.
	Unwritten bool `json:"unwritten,omitempty"`
}

// MayBeOut reports whether somebody may have been given its passes. It is false of nil.
func (u *Issuing) MayBeOut() bool { return u != nil && u.Entered && !u.Unwritten }

// SetUnwritten sets that of the unfinished issuing.
func (r *Register) SetUnwritten(unwritten bool) error {
	if err := r.set(r.ID, func(p *Poll) { p.Issuing.Unwritten = unwritten }); err != nil {
		return err
	}
	return r.export()
}

func (u *Issuing) end() uint32 { return u.First + uint32(len(u.Voters)) }

func (u *Issuing) numbered() iter.Seq[Voter] { return numbered(u.Voters, u.First, u.Serials) }

// replaces is false of nil.
func (u *Issuing) replaces(serial uint32) bool {
	return u != nil && u.Replaces != nil && *u.Replaces == serial
}

// issue does all of an issuing for the console. NotYet begins what is said if the network's answer is lost.
func (d *Desk) issue(ctx context.Context, id, notYet string, plan func(census) (*Issuing, error)) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	if err := d.beginIssuing(ctx, id, plan); err != nil {
		return notBegun(err)
	}
	refusal, err := d.settleIssuing(ctx, id)
	if errors.Is(err, ErrHeld) {
		return problemf("%s. %s", notYet, ErrHeld)
	}
	if err != nil {
		return problemf("%s, and will be as soon as the network confirms it. %s", notYet, Explain(err))
	}
	return cmp.Or(refusal, d.Dismiss(id)) // the caller is told, so no notice is needed
}

// beginIssuing stores what plan returns. Nothing else may change the roll meanwhile, so it needs d.acting, or a register's turn.
func (d *Desk) beginIssuing(ctx context.Context, id string, plan func(census) (*Issuing, error)) error {
	var u *Issuing
	var p *Poll
	err := d.takeCensus(ctx, id, func(_ *sql.Tx, c census) (err error) {
		switch p = c.Poll; {
		case p.Issuing == nil:
			u, err = plan(c)
			return err
		case p.Issuing.Replaces != nil:
			return Problem("A link is still being replaced. Try again when the network has answered.")
		}
		return Problem("A voter is still being added. Try again when the network has answered.")
	})
	if err != nil {
		return err
	}
	// In this order, the census cannot have counted another copy's replacement of this very link.
	if err := d.checkNotRevoked(ctx, p, u); err != nil {
		return err
	}
	return d.set(id, func(p *Poll) { p.Issuing, p.Notice = u, "" })
}

// checkNotRevoked keeps an old copy of the store from giving one voter two live links.
func (d *Desk) checkNotRevoked(ctx context.Context, p *Poll, u *Issuing) error {
	if u.Replaces == nil || u.Change != nil || slices.Contains(p.Revoking, *u.Replaces) {
		return nil
	}
	c, err := d.connect()
	if err != nil {
		return err
	}
	revoked, err := c.IsRevoked(ctx, p.Number, *u.Replaces)
	if revoked {
		return RollError{Obstacle: RevokedElsewhere, Number: *u.Replaces}
	}
	return err
}

// settleIssuing needs what beginIssuing does. After an error the issuing is still under way, and after a refusal it is given up.
func (d *Desk) settleIssuing(ctx context.Context, id string) (refusal, err error) {
	p, err := getPoll(d.db, id)
	if err != nil || p.Issuing == nil || p.Issuing.Entered {
		return nil, err
	}
	c, err := d.connect()
	if err != nil {
		return nil, err
	}
	u := p.Issuing
	save := func() error {
		if err := d.set(id, func(p *Poll) { p.Issuing = u }); err != nil || d.mirror == nil {
			return err
		}
		return d.mirror()
	}
	switch {
	case u.Change != nil:
		refusal = d.changeRoll(ctx, p, u.Change, u.raised(), save)
	case u.Replaces != nil:
		refusal = u.revoke(ctx, c, d.registrar(p), p.job, save)
	case u.Grows != nil:
		refusal = u.enlarge(ctx, c, d.registrar(p), p.job, save)
	}
	if refusal == nil {
		refusal = d.checkAddressesAgain(ctx, p, u)
	}
	if errors.Is(refusal, organising.ErrOvertaken) {
		refusal = RollError{Obstacle: OtherCopy}
	}
	if refusal != nil && !p.isHopeless(refusal) {
		return nil, refusal
	}
	return refusal, d.change(id, func(tx *sql.Tx, p *Poll) error {
		p.Issuing = nil
		if refusal != nil {
			return u.giveUp(tx, p, refusal)
		}
		if u.File != "" {
			p.Issuing, u.Entered = u, true
		}
		if u.Change != nil {
			p.Ledger.note(u.Change, u.raised())
		}
		return cmp.Or(u.enter(tx, p), p.takeUpLinks(tx, d.registrar(p)))
	})
}

// ErrHeld keeps an issuing under way until the store has been told what another copy has done meanwhile.
const ErrHeld = Problem("Another copy of this console has given out links at the same time, perhaps to the same address. " +
	"Open “Add a voter” and say where they went, and use only one copy.")

// checkAddressesAgain comes between the write and the passes. In a poll of version 2 the network takes a write whatever
// the roll has become since the census, so another copy may have given one of the new addresses a link by now.
// Each copy looks after it has written, so of two at once at least one sees the other.
func (d *Desk) checkAddressesAgain(ctx context.Context, p *Poll, u *Issuing) error {
	hasNewAddress := u.Grows != nil && slices.ContainsFunc(u.Voters, func(v roll.Voter) bool { return v.Email != "" })
	if u.Replaces != nil && u.Change == nil {
		old, err := u.replaced(d.db, p)
		if err != nil {
			return err
		}
		hasNewAddress = old.Key() != u.Voters[0].Key()
	}
	if !hasNewAddress {
		return nil
	}
	return d.takeCensus(ctx, p.ID, func(_ *sql.Tx, c census) error {
		if err := c.checkNotListed(u.numbered(), c.Reached); err != nil || c.checkWhole() == nil {
			return err
		}
		return ErrHeld
	})
}

// isHopeless reports whether an issuing can be given up after this error.
// Most refusals are of one try only, as for a wrong clock, and an earlier try may have got through.
func (p *Poll) isHopeless(err error) bool {
	reason := api.ReasonOf(err)
	refusedForGood := isFinal(err) && (reason == api.Reason_REASON_ALREADY_VOTED || reason == api.Reason_REASON_TOO_LATE)
	_, overtaken := errors.AsType[RollError](err)
	_, isNeverMade := errors.AsType[neverMade](err)
	return refusedForGood || isNeverMade || overtaken || p.hasClosed()
}

// enlarge returns nil once the roll has grown, and the numbers are this store's to give out. It may move them on.
func (u *Issuing) enlarge(ctx context.Context, c *client.Client, registrar ed25519.PrivateKey, job *api.Job, save func() error) error {
	if err := organising.New(c).Claim(ctx, registrar, u.Grows, save); err != nil {
		return err
	}
	planned := u.end() - (u.Grows.Size - u.Grows.Before)
	first, err := organising.New(c).FirstOfEnlargement(ctx, job, *u.Grows, planned)
	if first != planned && u.First != planned { // some of its voters have their numbers already, and the rest would not follow on
		return organising.ErrOvertaken
	}
	u.First += first - planned
	return err
}

// revoke returns nil once the old number is revoked, and the new one is this store's to give out. It may move that on.
func (u *Issuing) revoke(ctx context.Context, c *client.Client, registrar ed25519.PrivateKey, job *api.Job, save func() error) (err error) {
	u.First, err = organising.New(c).NumberForReplacing(ctx, job, *u.Replaces, u.First)
	if err != nil {
		return err
	}
	if u.First >= job.Spec().GetMaxVoters() {
		return organising.ErrOvertaken
	}
	if err := save(); err != nil {
		return err
	}
	err = organising.New(c).RevokeToReplace(ctx, registrar, job, *u.Replaces)
	if errors.Is(err, organising.ErrOvertaken) {
		return RollError{Obstacle: NoSpareNumber}
	}
	if err != nil || job.Spec().GetRollSize() == 0 {
		return err
	}
	u.First, err = organising.New(c).NumberOfRevocation(ctx, job, *u.Replaces, u.First)
	return err
}

// enter lists the voters under their numbers, and invites them if the others were.
func (u *Issuing) enter(tx *sql.Tx, p *Poll) error {
	if u.Replaces == nil {
		if err := p.enrol(tx, u.numbered()); err != nil {
			return err
		}
		return inviteNewLink(tx, p, u.First)
	}
	old, err := u.replaced(tx, p)
	if err != nil {
		return err
	}
	p.Corrected.note(old, u.Voters[0])
	if u.Change != nil {
		old.Email, old.Generation = u.Voters[0].Email, u.Generation()
		return cmp.Or(p.renew(tx, old), inviteNewLink(tx, p, old.ID))
	}
	if p.Former == nil {
		p.Former = map[uint32]roll.Voter{}
	}
	p.Former[old.Serial], p.Revoking = old.Voter, without(p.Revoking, old.Serial)
	p.Replaced, p.Revocations = append(p.Replaced, old.Serial), union(p.Revocations, []uint32{old.Serial})
	_, err = tx.Exec("UPDATE members SET serial = ?, email = ?, generation = generation + 1 WHERE roll = ? AND id = ?", u.First, u.Voters[0].Email, p.rollID, old.ID)
	if err != nil {
		return err
	}
	return inviteNewLink(tx, p, old.ID)
}

// replaced returns the member whose number is revoked, as they stand before the replacement.
func (u *Issuing) replaced(s source, p *Poll) (Voter, error) {
	holders, err := p.holders(s, "AND serial = ?", *u.Replaces)
	if err != nil || len(holders) == 0 {
		return Voter{}, cmp.Or[error](err, errNoSuchVoter)
	}
	return holders[0], nil
}

func (u *Issuing) giveUp(s source, p *Poll, refusal error) error {
	if u.Replaces == nil {
		p.Notice = u.Voters[0].Label() + " was not added. " + Explain(refusal)
		return nil
	}
	old, err := u.replaced(s, p)
	p.Notice = old.Label() + " was not given a new link. " + Explain(refusal)
	return err
}
