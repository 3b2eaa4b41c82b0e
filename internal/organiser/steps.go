package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A large amendment takes many writes, and the ledger cannot take one back. So it begins only if the account can pay for all,
// and once one is made it is finished, never given up. Until then the roll makes no poll and takes no other change.

// stepFile has the [rollchange.Change] that was signed last. It is kept apart from the amendment, which is too large to store again at each step.
const stepFile = "step"

func forgetStep(tx *sql.Tx, front string) error {
	_, err := tx.Exec("DELETE FROM files WHERE poll = ? AND name = ?", front, stepFile)
	return err
}

// A Limit bounds the wait for one write.
type Limit func(context.Context) (context.Context, context.CancelFunc)

// A HalfMadeError is the refusal of an amendment's write after others were made. The amendment is still under way.
type HalfMadeError struct {
	Made, Members int
	Cause         error
}

func (e HalfMadeError) Error() string {
	return fmt.Sprintf("%d of %d members are changed so far: %v", e.Made, e.Members, e.Cause)
}

func (e HalfMadeError) Unwrap() error { return e.Cause }

// settleAmendment is [Desk.settleChange] for a standing roll.
func (d *Desk) settleAmendment(ctx context.Context, p *Poll, limit Limit) (refusal, err error) {
	front, a := p.ID, p.Standing.Amendment
	made, failure := d.takeSteps(ctx, p, limit)
	isRefused := failure != nil && p.isHopeless(failure)
	err = d.change(front, func(tx *sql.Tx, p *Poll) error {
		if err := p.enterSteps(tx, d.registrar(p), a, made); err != nil {
			return err
		}
		_, isOvertaken := errors.AsType[rollchange.Error](failure) // by a copy that has taken the roll over, and so has the last word
		switch p.Standing.Amendment = a; {
		case failure != nil && !isRefused:
			return nil
		case isRefused && a.Entered > 0 && !isOvertaken:
			a.Steps[0].Change.Write, failure = nil, HalfMadeError{a.Entered, len(a.Members), failure}
		case isRefused && a.Entered > 0:
			refusal, failure = rollchange.Error{Obstacle: rollchange.StaleRoll}, nil
			p.Standing.Amendment, p.Notice = nil, Explain(refusal)
		case isRefused:
			refusal, failure = failure, nil
			p.Standing.Amendment, p.Notice = nil, "The roll was not changed. "+Explain(refusal)
		case a.File == "":
			p.Standing.Amendment = nil
		}
		return forgetStep(tx, front)
	})
	if err != nil {
		return nil, err
	}
	return refusal, failure
}

// takeSteps returns how many of the amendment's steps the ledger has made.
func (d *Desk) takeSteps(ctx context.Context, p *Poll, limit Limit) (made int, err error) {
	var signed *rollchange.Change
	if err := getJSON(d.db, &signed, "SELECT content FROM files WHERE poll = ? AND name = ?", p.ID, stepFile); err != nil {
		return 0, err
	}
	a := p.Standing.Amendment
	from := a.Entered
	for i, next := range a.Steps {
		members := a.Members[from:next.End]
		switch from = next.End; {
		case next.Change == nil, signed != nil && next.Change.Follows < signed.Follows:
			continue
		case signed != nil && next.Change.Follows == signed.Follows:
			next.Change.Write = signed.Write
		}
		if err := d.takeStep(ctx, p, next.Change, members, limit); err != nil {
			return i, err
		}
	}
	return len(a.Steps), nil
}

func (d *Desk) takeStep(ctx context.Context, p *Poll, change *rollchange.Change, members []Member, limit Limit) error {
	ctx, cancel := limit(ctx)
	defer cancel()
	if a := p.Standing.Amendment; len(a.Steps) > 1 && a.Entered == 0 && change == a.Steps[0].Change && change.Write == nil {
		if err := d.checkFunds(ctx, a); err != nil {
			return err
		}
	}
	return d.changeRoll(ctx, p, change, rollchange.Raised(members), func() error {
		signed, err := json.Marshal(change)
		if err != nil {
			return err
		}
		return putFile(d.db, p.ID, stepFile, signed)
	})
}

// checkFunds goes by the least that the steps can cost.
func (d *Desk) checkFunds(ctx context.Context, a *rollchange.Amendment) error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	payer, err := d.payer()
	if err != nil {
		return err
	}
	settings, err := c.Settings(ctx)
	if err != nil {
		return err
	}
	var units, from int
	for _, next := range a.Steps {
		units, from = units+max(len(rollchange.Raised(a.Members[from:next.End])), 1), next.End
	}
	cost := price.Generations(settings.Settings, uint32(units), 0)
	balance, err := c.Balance(ctx, keyfile.Public(payer))
	if err == nil && balance < cost {
		return neverMade{api.Refuse(api.Reason_REASON_INSUFFICIENT_FUNDS, "the change costs at least %d and the account holds %d, so nothing was changed", cost, balance)}
	}
	return err
}

// enterSteps takes so many steps off the amendment, and gives the store their members.
func (p *Poll) enterSteps(tx *sql.Tx, registrar ed25519.PrivateKey, a *rollchange.Amendment, made int) error {
	if made == 0 {
		return nil
	}
	first := a.Entered
	for _, next := range a.Steps[:made] {
		members := a.Members[a.Entered:next.End]
		if next.Change != nil {
			p.Ledger.Note(next.Change, rollchange.Raised(members))
		}
		if err := p.noteHistory(tx, next.Change, members, a.Remakes); err != nil {
			return err
		}
		a.Entered = next.End
	}
	for _, v := range a.Named {
		if _, err := tx.Exec("UPDATE members SET name = ? WHERE roll = ? AND id = ?", v.Name, p.rollID, v.ID); err != nil {
			return err
		}
	}
	if err := p.noteSuccessions(tx, a.Predecessors); err != nil {
		return err
	}
	if a.Steps, a.Named, a.Predecessors = a.Steps[made:], nil, nil; len(a.Members) == 0 {
		return nil
	}
	before, err := p.holders(tx, "AND id = ?", a.Members[first].ID) // an address is corrected for one member at a time
	if err != nil {
		return err
	}
	for _, v := range before {
		p.Standing.Former.Note(v, a.Members[first].Voter)
	}
	if err := cmp.Or(noteAdmitted(tx, a), p.putMembers(tx, a.Members[first:a.Entered])); err != nil {
		return err
	}
	return cmp.Or(p.takeUpLinks(tx, registrar), inviteNewLink(tx, p, a.Members[first].ID))
}

// noteAdmitted passes over the polls that this store lacks.
func noteAdmitted(tx *sql.Tx, a *rollchange.Amendment) error {
	for id, size := range a.Admitted {
		if err := putJSON(tx, "UPDATE polls SET record = json_set(record, '$.admitted', json(?2)) WHERE id = ?1", id, size); err != nil {
			return err
		}
	}
	return nil
}
