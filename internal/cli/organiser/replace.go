package organiser

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"slices"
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
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.checkNotRevoked(ctx, id, voter); err != nil {
		return err
	}
	err := d.changeIn(Voting, id, func(tx *sql.Tx, p *Poll) error {
		v, err := getVoter(tx, id, voter)
		if err != nil {
			return err
		}
		voters, err := queryVoters(tx, id, "")
		if err != nil {
			return err
		}
		serial, err := freeSerial(p, voters)
		if err != nil {
			return err
		}
		v.Email = email
		checked, err := checkNewcomer(v.Voter, slices.DeleteFunc(voters, func(other Voter) bool { return other.ID == voter }))
		p.Replacing, p.Notice = &replacement{Voter: voter, From: v.Serial, To: serial, Email: checked.Email}, ""
		return err
	})
	if err != nil {
		return err
	}
	err = d.settleReplacement(ctx, id)
	if err != nil && !isFinal(err) {
		return Problem("The network has not answered yet. The link will be replaced as soon as it does.")
	}
	return cmp.Or(err, d.Dismiss(id)) // the caller is told, so no notice is needed
}

// checkNotRevoked keeps a desk that was restored from a backup from giving one voter two live links.
func (d *Desk) checkNotRevoked(ctx context.Context, id string, voter uint32) error {
	if err := d.Refresh(ctx, id); err != nil {
		return err
	}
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

// settleReplacement needs d.acting.
func (d *Desk) settleReplacement(ctx context.Context, id string) error {
	p, err := getPoll(d.db, id)
	if err != nil || p.Replacing == nil {
		return err
	}
	c, err := d.connect()
	if err != nil {
		return err
	}
	r := p.Replacing
	refusal := c.Revoke(ctx, d.registrar(p), p.Number, r.From)
	if refusal != nil && !isFinal(refusal) {
		return refusal
	}
	err = d.change(id, func(tx *sql.Tx, p *Poll) error {
		p.Replacing = nil
		if refusal != nil {
			v, err := getVoter(tx, id, r.Voter)
			p.Notice = fmt.Sprintf("The link of %s was not replaced. %s", v.Label(), Explain(refusal))
			return err
		}
		_, err := tx.Exec("UPDATE voters SET serial = ?, email = ? WHERE poll = ? AND id = ?", r.To, r.Email, id, r.Voter)
		if err != nil {
			return err
		}
		return inviteNewLink(tx, p, r.Voter)
	})
	if err != nil {
		return err
	}
	return refusal
}
