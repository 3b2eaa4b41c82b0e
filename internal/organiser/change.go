package organiser

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"database/sql"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A Change is what an [Issuing] asks of a roll of version 3. It is made just as it was planned, or not at all.
type Change struct {
	Follows uint64 `json:"follows"`
	// Size is the roll's new one, if it grows. Generation is that of the new link, if one is replaced.
	Size       uint32 `json:"size,omitempty"`
	Generation uint32 `json:"generation,omitempty"`
	// Digest is of the store's Own list, or else the one that the ledger has.
	Digest []byte `json:"digest,omitempty"`
	Own    bool   `json:"own,omitempty"`
	// Write is the signed write, once there is one.
	Write []byte `json:"write,omitempty"`
}

// Generation is that of an issuing's new passes.
func (u *Issuing) Generation() uint32 {
	if u.Change == nil {
		return 0
	}
	return u.Change.Generation
}

func (u *Issuing) raised() []*api.Generation {
	if u.Replaces == nil {
		return nil
	}
	return []*api.Generation{{Serial: *u.Replaces, Generation: u.Generation()}}
}

// planRenewal is [census.planReplacement] in version 3.
func (c census) planRenewal(serial uint32, email string) (*Issuing, error) {
	holder, isHeld := c.holder(serial)
	last := max(holder.Generation, c.Ledger.Generations[serial])
	switch {
	case !isHeld:
		return nil, RollError{Obstacle: HolderUnknown, Number: serial}
	case last >= organising.Withdrawn-1:
		return nil, RollError{Obstacle: NumberWithdrawn, Number: serial}
	case slices.ContainsFunc(c.untold(), func(u Untold) bool { return u.Number == serial }):
		return nil, RollError{Obstacle: UntoldReplacement, Number: serial, Voter: holder.Voter}
	}
	moved, err := c.readdress(holder, email)
	if err != nil {
		return nil, err
	}
	holder.Voter, holder.Generation = moved, last+1
	change := &Change{Follows: c.Ledger.Revision, Generation: holder.Generation, Digest: c.Ledger.Digest}
	// A store that is behind gets here only with the same address, and so leaves the list as it is.
	if c.checkWhole() == nil {
		change.Digest, change.Own = c.digestWith([]Voter{holder}), true
	}
	return &Issuing{First: serial, Voters: roll.Roll{moved}, Replaces: &serial, Change: change}, nil
}

// planListing returns the change that tells the ledger of an issuing's newcomers, unless it has that very list.
func (c census) planListing(u *Issuing) (*Change, error) {
	isHeld := map[uint32]bool{}
	for _, v := range c.voters {
		isHeld[v.Serial] = true
	}
	newcomers := slices.DeleteFunc(slices.Collect(u.numbered()), func(v Voter) bool { return isHeld[v.Serial] })
	change := &Change{Follows: c.Ledger.Revision, Digest: c.digestWith(newcomers), Own: true}
	if u.end() > c.public.Size {
		change.Size = u.end()
	} else if bytes.Equal(change.Digest, c.Ledger.Digest) {
		return nil, nil
	}
	return change, cmp.Or(c.checkOpen(), c.checkWhole())
}

// digestWith is that of the list once it has these members. It leaves out those whose links another copy has
// made. Their addresses are only the organiser's word, and a digest that had them would pass for proof.
func (c census) digestWith(changed []Voter) []byte {
	isChanged := map[uint32]bool{}
	for _, v := range changed {
		isChanged[v.Serial] = true
	}
	others := slices.DeleteFunc(slices.Clone(c.voters), func(v Voter) bool { return isChanged[v.Serial] || c.lacksLink(v) })
	return c.digestOf(c.registrar, append(others, changed...))
}

// changeRoll returns nil once the log shows this very change. It signs a write only if no earlier one can be made.
func (d *Desk) changeRoll(ctx context.Context, p *Poll, planned *Change, raised []*api.Generation, save func() error) error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	payer, err := d.payer()
	if err != nil {
		return err
	}
	if planned.Write != nil {
		if _, err := c.Settle(ctx, planned.Write); api.ReasonOf(err) != api.Reason_REASON_EXPIRED {
			return forGood(err)
		}
	}
	change := &api.ChangeRoll{Roll: p.Number, Follows: planned.Follows, Size: planned.Size, ListDigest: planned.Digest, Generations: raised}
	if planned.Write, err = organising.New(c).SignChange(ctx, payer, d.registrar(p), change); err != nil {
		return err
	}
	if err := save(); err != nil {
		return err
	}
	_, err = c.Settle(ctx, planned.Write)
	return forGood(err)
}

// A neverMade is the refusal of an issuing's only write.
type neverMade struct{ error }

func (e neverMade) Unwrap() error { return e.error }

// forGood is for the errors of settling, whose refusals Q replicas have signed.
func forGood(err error) error {
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_STALE:
		return RollError{Obstacle: Overtaken}
	case isFinal(err):
		return neverMade{err}
	}
	return err
}

// payer pays for the changes that a poll's charge has not.
func (d *Desk) payer() (ed25519.PrivateKey, error) {
	if d.config.Payer != nil {
		return d.config.Payer, nil
	}
	_, key, err := d.account()
	return key, err
}

// earlierLink takes the place of the voter number in the messages that were meant for a link before the present one.
const earlierLink = math.MaxUint32

// renew gives a member this address and generation, unless they have as late a link.
func (p *Poll) renew(tx *sql.Tx, v Voter) error {
	updated, err := tx.Exec("UPDATE members SET email = ?1, generation = ?2 WHERE roll = ?3 AND id = ?4 AND generation < ?2", v.Email, v.Generation, p.rollID, v.ID)
	if err != nil {
		return err
	}
	if members, err := updated.RowsAffected(); members == 0 {
		return err
	}
	_, err = tx.Exec("UPDATE messages SET serial = ? WHERE poll = ? AND voter = ?", uint32(earlierLink), p.ID, v.ID)
	return err
}
