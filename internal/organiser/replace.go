package organiser

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client"
)

// A replacement moves a voter to a new number, once the old one is revoked.
type replacement struct {
	Voter    uint32 `json:"voter"`
	From, To uint32
	Email    string `json:"email"`
}

// Replace revokes a voter's link on the ledger, unless it has voted. Only then does it
// make a new one, for this address. If the answer is lost, [Desk.Run] finishes it.
func (d *Desk) Replace(ctx context.Context, id string, voter uint32, email string) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	public, err := d.witnessedRoll(ctx, id)
	if err != nil {
		return err
	}
	// In this order, the count above cannot include another copy's replacement of this very link.
	if err := d.checkNotRevoked(ctx, id, voter); err != nil {
		return err
	}
	err = d.changeVoters(id, func(p *Poll, voters []Voter) (err error) {
		p.Replacing, err = p.planReplacement(voter, email, voters, public)
		p.Notice = ""
		return err
	})
	if err != nil {
		return err
	}
	refusal, err := d.settleReplacement(ctx, id)
	if err != nil {
		return Problem("The link is not replaced yet, and will be as soon as the network confirms it. " + Explain(err))
	}
	return cmp.Or(refusal, d.Dismiss(id)) // the caller is told, so no notice is needed
}

func (p *Poll) planReplacement(voter uint32, email string, voters []Voter, public client.Roll) (*replacement, error) {
	serial, err := freeSerial(p, voters, public)
	if err != nil {
		return nil, err
	}
	place := slices.IndexFunc(voters, func(v Voter) bool { return v.ID == voter })
	if place < 0 {
		return nil, errNoSuchVoter
	}
	old, moved := voters[place], voters[place].Voter
	moved.Email = email
	moved, err = checkNewcomer(moved, slices.Delete(p.members(voters), place, place+1))
	if err == nil && moved.Key() != old.Key() { // the new address may have a link that the desk does not know of
		err = cmp.Or(p.checkWhole(voters, public), p.checkNotReached(moved))
	}
	if err != nil {
		return nil, err
	}
	return &replacement{Voter: voter, From: old.Serial, To: serial, Email: moved.Email}, nil
}

// checkNotRevoked keeps a desk that was restored from a backup from giving one voter two live links.
func (d *Desk) checkNotRevoked(ctx context.Context, id string, voter uint32) error {
	i, err := d.issuer(id)
	if err != nil || i.Replacing != nil { // which is refused later
		return err
	}
	v, err := getVoter(d.db, id, voter)
	if err != nil {
		return err
	}
	revoked, err := i.client.IsRevoked(ctx, i.Number, v.Serial)
	if revoked {
		return Problem("This voter was given a new link after the backup that you restored was made. Another would let them vote twice.")
	}
	return err
}

// settleReplacement needs d.acting. After an error the replacement is still under way, and after a refusal it is given up.
func (d *Desk) settleReplacement(ctx context.Context, id string) (refusal, err error) {
	p, err := getPoll(d.db, id)
	if err != nil || p.Replacing == nil {
		return nil, err
	}
	c, err := d.connect()
	if err != nil {
		return nil, err
	}
	r := p.Replacing
	refusal = d.revoke(ctx, c, p, r)
	if refusal != nil && !p.isHopeless(refusal) {
		return nil, refusal
	}
	return refusal, d.change(id, func(tx *sql.Tx, p *Poll) error {
		p.Replacing = nil
		if refusal != nil {
			v, err := getVoter(tx, id, r.Voter)
			p.Notice = fmt.Sprintf("%s was not given a new link. %s", v.Label(), Explain(refusal))
			return err
		}
		p.Replaced = append(p.Replaced, r.From)
		_, err := tx.Exec("UPDATE voters SET serial = ?, email = ? WHERE poll = ? AND id = ?", r.To, r.Email, id, r.Voter)
		if err != nil {
			return err
		}
		return inviteNewLink(tx, p, r.Voter)
	})
}

// revoke returns nil once the old link is revoked, and the number r.To is this desk's to give out. It may change that number.
func (d *Desk) revoke(ctx context.Context, c *client.Client, p *Poll, r *replacement) (err error) {
	r.To, err = c.NumberForReplacing(ctx, p.job, r.From, r.To)
	if err != nil {
		return err
	}
	if r.To >= p.job.Spec().GetMaxVoters() {
		return errOtherCopy
	}
	if err := d.set(p.ID, func(p *Poll) { p.Replacing = r }); err != nil {
		return err
	}
	err = c.RevokeToReplace(ctx, d.registrar(p), p.job, r.From)
	if errors.Is(err, client.ErrOvertaken) {
		return errNoSpareLink
	}
	if err != nil {
		return err
	}
	r.To, err = c.NumberOfRevocation(ctx, p.job, r.From, r.To)
	if errors.Is(err, client.ErrOvertaken) {
		return errOtherCopy
	}
	return err
}
