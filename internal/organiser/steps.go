package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/payment"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A large amendment takes many writes, and the ledger cannot take one back. So it begins only if the account can pay for all,
// and once one is made it is finished, never given up. Until then the roll makes no poll and takes no other change.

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
	isRefused := failure != nil && isHopeless(p, failure)
	if failure == nil {
		failure = d.setElectorates(ctx, p, limit)
	}
	err = d.db.Change(front, func(tx *store.Tables, p *Poll) error {
		if err := enterSteps(tx, p, d.registrar(p), a, made); err != nil {
			return err
		}
		if failure == nil {
			if err := tx.Members.SetProfiles(p, a.Corrected); err != nil {
				return err
			}
			a.Corrected = nil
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
			if err := d.logRefusal(tx, p, refusal); err != nil {
				return err
			}
		case a.File == "":
			p.Standing.Amendment = nil
		}
		return tx.Files.Delete(front, store.StepFile)
	})
	if err != nil {
		return nil, err
	}
	return refusal, failure
}

// takeSteps returns how many of the amendment's steps the ledger has made.
func (d *Desk) takeSteps(ctx context.Context, p *Poll, limit Limit) (made int, err error) {
	var signed *rollchange.Change
	text, err := d.db.Files.Get(p.ID, store.StepFile)
	if text != nil {
		err = json.Unmarshal(text, &signed)
	}
	if err != nil {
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
			return i, rollchange.NamingTheVoter(err, next.Change, members)
		}
	}
	return len(a.Steps), nil
}

// setElectorates is the end of an amendment, which stays under way until it is done.
func (d *Desk) setElectorates(ctx context.Context, p *Poll, limit Limit) error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	payer, err := d.payer()
	if err != nil {
		return err
	}
	ctx, cancel := limit(ctx)
	defer cancel()
	return p.Standing.Amendment.Electorates.Set(ctx, organising.New(c), payer, d.registrar(p))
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
		return d.db.Files.Put(p.ID, store.StepFile, signed)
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
		return payment.RefusedError{Refusal: api.Refuse(api.Reason_REASON_INSUFFICIENT_FUNDS, "the change costs at least %d and the account holds %d, so nothing was changed", cost, balance)}
	}
	return err
}

// enterSteps takes so many steps off the amendment, and gives the store their members.
func enterSteps(tx *store.Tables, p *Poll, registrar ed25519.PrivateKey, a *rollchange.Amendment, made int) error {
	if made == 0 {
		return nil
	}
	first := a.Entered
	for _, next := range a.Steps[:made] {
		members := a.Members[a.Entered:next.End]
		if next.Change != nil {
			if next.Change.Follows == p.Ledger.Revision { // or the roll has been read since
				p.Standing.ProxiesEndMs = cmp.Or(next.Change.ProxiesEndMs, p.Standing.ProxiesEndMs)
			}
			p.Ledger.Note(next.Change, rollchange.Raised(members))
		}
		if err := tx.History.Note(p, next.Change, members, a.Remakes); err != nil {
			return err
		}
		a.Entered = next.End
	}
	for _, v := range a.Named {
		if err := tx.Members.SetName(p, v.ID, v.Name); err != nil {
			return err
		}
	}
	if err := tx.History.NoteSuccessions(p, a.Predecessors); err != nil {
		return err
	}
	if a.Steps, a.Named, a.Predecessors = a.Steps[made:], nil, nil; len(a.Members) == 0 {
		return nil
	}
	before, err := tx.Members.List(p, store.WithID(a.Members[first].ID)) // an address is corrected for one member at a time
	if err != nil {
		return err
	}
	for _, v := range before {
		p.Standing.Former.Note(v, a.Members[first].Voter)
	}
	if err := cmp.Or(tx.Polls.SetAdmitted(a.Admitted), tx.Signins.Keep(p, a, a.Members[first:a.Entered]), tx.Members.Put(p, a.Members[first:a.Entered])); err != nil {
		return err
	}
	return cmp.Or(takeUpLinks(tx, p, registrar), deliverNewLinks(tx, p, a.Members[first:a.Entered], a.File != ""))
}
