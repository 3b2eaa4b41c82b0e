package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/payment"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// SetUnwritten sets that of the unfinished issuing.
func (r *Register) SetUnwritten(unwritten bool) error {
	if err := r.db.Set(r.ID, func(p *Poll) { p.Issuing.Unwritten = unwritten }); err != nil {
		return err
	}
	return r.export()
}

// checkNotRevoked keeps an old copy of the store from giving one voter two live links.
func (d *Desk) checkNotRevoked(ctx context.Context, p *Poll, u *rollchange.Issuing) error {
	if u == nil || u.Replaces == nil || u.Change != nil || slices.Contains(p.Revoking, *u.Replaces) {
		return nil
	}
	c, err := d.connect()
	if err != nil {
		return err
	}
	revoked, err := c.IsRevoked(ctx, p.Number, *u.Replaces)
	if revoked {
		return rollchange.Error{Obstacle: rollchange.RevokedElsewhere, Number: *u.Replaces}
	}
	return err
}

// settleIssuing is [Desk.settleChange] for a poll's own roll.
func (d *Desk) settleIssuing(ctx context.Context, p *Poll) (refusal, err error) {
	c, err := d.connect()
	if err != nil {
		return nil, err
	}
	id, u := p.ID, p.Issuing
	save := func() error {
		if err := d.db.Set(id, func(p *Poll) { p.Issuing = u }); err != nil || d.mirror == nil {
			return err
		}
		return d.mirror()
	}
	switch {
	case u.Change != nil:
		refusal = d.changeRoll(ctx, p, u.Change, u.Raised(), save)
	case u.Replaces != nil:
		refusal = revokeInV2(ctx, u, c, d.registrar(p), p.Job, save)
	case u.Grows != nil:
		refusal = enlargeInV2(ctx, u, c, d.registrar(p), p.Job, save)
	}
	if refusal == nil {
		refusal = d.checkAddressesAgain(ctx, p, u)
	}
	if errors.Is(refusal, organising.ErrOvertaken) {
		refusal = rollchange.Error{Obstacle: rollchange.OtherCopy}
	}
	if refusal != nil && !isHopeless(p, refusal) {
		return nil, refusal
	}
	return refusal, d.db.Change(id, func(tx *store.Tables, p *Poll) error {
		p.Issuing = nil
		if refusal != nil {
			return cmp.Or(giveUpIssuing(tx, u, p, refusal), d.logRefusal(tx, p, refusal))
		}
		if u.File != "" {
			p.Issuing, u.Entered = u, true
		}
		if u.Change != nil {
			p.Ledger.Note(u.Change, u.Raised())
		}
		return cmp.Or(enterIssuing(tx, u, p), takeUpLinks(tx, p, d.registrar(p)))
	})
}

// ErrHeld keeps an issuing under way until the store has been told what another copy has done meanwhile.
const ErrHeld = Problem("Another copy of this console has given out links at the same time, perhaps to the same address. " +
	"Open “Add a voter” and say where they went, and use only one copy.")

// checkAddressesAgain comes between the write and the passes. In a poll of version 2 the network takes a write whatever
// the roll has become since the census, so another copy may have given one of the new addresses a link by now.
// Each copy looks after it has written, so of two at once at least one sees the other.
func (d *Desk) checkAddressesAgain(ctx context.Context, p *Poll, u *rollchange.Issuing) error {
	hasNewAddress := u.Grows != nil && slices.ContainsFunc(u.Voters, func(v roll.Voter) bool { return v.Email != "" })
	if u.Replaces != nil && u.Change == nil {
		old, err := replacedMember(d.db.Tables, u, p)
		if err != nil {
			return err
		}
		hasNewAddress = old.Key() != u.Voters[0].Key()
	}
	if !hasNewAddress {
		return nil
	}
	return d.takeCensus(ctx, p.ID, func(_ *store.Tables, _ *Poll, c rollchange.Census) error {
		if err := c.CheckNotListed(u); err != nil || c.CheckWhole() == nil {
			return err
		}
		return ErrHeld
	})
}

// isHopeless reports whether an issuing can be given up after this error.
// Most refusals are of one try only, as for a wrong clock, and an earlier try may have got through.
func isHopeless(p *Poll, err error) bool {
	reason := api.ReasonOf(err)
	refusedForGood := isFinal(err) && (reason == api.Reason_REASON_ALREADY_VOTED || reason == api.Reason_REASON_TOO_LATE)
	_, overtaken := errors.AsType[rollchange.Error](err)
	_, isNeverMade := errors.AsType[payment.RefusedError](err)
	return refusedForGood || isNeverMade || overtaken || p.HasClosed()
}

// enlargeInV2 returns nil once the roll has grown, and the numbers are this store's to give out. It may move them on.
func enlargeInV2(ctx context.Context, u *rollchange.Issuing, c *client.Client, registrar ed25519.PrivateKey, job *api.Job, save func() error) error {
	if err := organising.New(c).Claim(ctx, registrar, u.Grows, save); err != nil {
		return err
	}
	planned := u.End() - (u.Grows.Size - u.Grows.Before)
	first, err := organising.New(c).FirstOfEnlargement(ctx, job, *u.Grows, planned)
	if first != planned && u.First != planned { // some of its voters have their numbers already, and the rest would not follow on
		return organising.ErrOvertaken
	}
	u.First += first - planned
	return err
}

// revokeInV2 returns nil once the old number is revoked, and the new one is this store's to give out. It may move that on.
func revokeInV2(ctx context.Context, u *rollchange.Issuing, c *client.Client, registrar ed25519.PrivateKey, job *api.Job, save func() error) (err error) {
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
		return rollchange.Error{Obstacle: rollchange.NoSpareNumber}
	}
	if err != nil || job.Spec().GetRollSize() == 0 {
		return err
	}
	u.First, err = organising.New(c).NumberOfRevocation(ctx, job, *u.Replaces, u.First)
	return err
}

// enterIssuing lists the voters under their numbers, and invites them if the others were.
func enterIssuing(tx *store.Tables, u *rollchange.Issuing, p *Poll) error {
	if u.Replaces == nil {
		if err := tx.Members.Enrol(p, u.Members()); err != nil {
			return err
		}
		return tx.Messages.InviteNewLink(p, u.First)
	}
	old, err := replacedMember(tx, u, p)
	if err != nil {
		return err
	}
	p.Corrected.Note(old, u.Voters[0])
	if u.Change != nil {
		old.Email, old.Generation = u.Voters[0].Email, u.Generation()
		return cmp.Or(tx.Members.Renew(p, old), tx.Messages.InviteNewLink(p, old.ID))
	}
	p.NoteMove(old)
	old.Serial, old.Email, old.Generation = u.First, u.Voters[0].Email, old.Generation+1
	if err := tx.Members.Correct(p, old); err != nil {
		return err
	}
	return tx.Messages.InviteNewLink(p, old.ID)
}

// replacedMember returns the member whose number is revoked, as they stand before the replacement.
func replacedMember(tx *store.Tables, u *rollchange.Issuing, p *Poll) (Member, error) {
	holders, err := tx.Members.List(p, store.WithSerial(*u.Replaces))
	if err != nil || len(holders) == 0 {
		return Member{}, cmp.Or[error](err, store.ErrNoSuchVoter)
	}
	return holders[0], nil
}

func giveUpIssuing(tx *store.Tables, u *rollchange.Issuing, p *Poll, refusal error) error {
	if u.Replaces == nil {
		p.Notice = u.Voters[0].Label() + " was not added. " + Explain(refusal)
		return nil
	}
	old, err := replacedMember(tx, u, p)
	p.Notice = old.Label() + " was not given a new link. " + Explain(refusal)
	return err
}
