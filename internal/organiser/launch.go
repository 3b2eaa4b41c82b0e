package organiser

import (
	"context"
	"crypto/ed25519"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Launch pays at most so much for a draft's poll. If the answer is lost, the poll stays
// launching, and [Desk.Run] offers the very same request until its fate is known.
func (d *Desk) Launch(ctx context.Context, id string, most uint64) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	c, key, err := d.account()
	if err != nil {
		return err
	}
	p, err := d.readStanding(ctx, c, id)
	if err != nil || p.Stage() != Draft {
		return err
	}
	if p.IsRoll {
		return d.launchRoll(ctx, c, key, p)
	}
	proposed, err := d.proposalFor(p, c.Genesis(), key)
	if err != nil {
		return err
	}
	number, err := d.findEarlierLaunch(ctx, c, p, key, proposed.registrar)
	if err == nil && number == 0 && p.Standing == nil {
		number, err = d.findLaunchOfVersion2(ctx, c, p, key, proposed)
	}
	if err == nil && number == 0 && p.Standing == nil {
		number, err = d.findLaunchOfVersion3(ctx, c, p, key, proposed)
	}
	if err != nil {
		return err
	}
	var request []byte
	if number == 0 {
		request, err = d.signRequest(ctx, c, key, p, proposed, most)
		if err != nil {
			return err
		}
	}
	err = d.db.ChangeIn(Draft, id, func(tx *store.Tables, now *Poll) error {
		now.Plan, now.Reading = p.Plan, p.Reading
		now.Number, now.Request, now.Registrar, now.Notice = number, request, proposed.registrar.Seed(), ""
		if number != 0 {
			now.Notice = launchedBefore
		}
		if now.Standing != nil {
			now.Admitted = proposed.crowds.Size()
			return nil
		}
		return tx.Members.Enrol(now, rollchange.Numbered(proposed.voters, 0, organising.ShuffledNumbers(proposed.registrar, len(proposed.voters))))
	})
	if err != nil {
		return err
	}
	return d.settleLaunch(ctx, id)
}

const launchedBefore = "This draft was launched already, before a restore or by another copy of this console, and nothing more was paid. " +
	"The poll has the questions and the closing time of that launch, and no change made since. Look at its public page before you invite anybody. " +
	"To use your changes, duplicate it, launch the copy, and cancel this one."

// findEarlierLaunch is findPoll for a draft, which may be from a backup and have been launched since. That it
// was not takes two gateways, unless the desk knows so itself: then one that is down costs only a short wait.
func (d *Desk) findEarlierLaunch(ctx context.Context, c *client.Client, p *Poll, account, registrar ed25519.PrivateKey) (uint64, error) {
	_, isNew := d.newDrafts.Load(p.ID)
	if isNew && p.InMeeting { // a room is not kept waiting for a gateway that is down
		return 0, nil
	}
	wait := patience
	if isNew {
		wait = patience / 3
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	number, err := d.findLaunch(ctx, c, p, account, registrar)
	switch {
	case isNew && err != nil:
		return 0, nil
	case errors.Is(err, client.ErrNoWitness):
		return 0, Problem("Only one of the network's gateways answers, and it takes two to be sure that this draft was not launched from a backup. " +
			"Nothing was paid. Try again later; or, if you know that it never was, duplicate it and launch the copy.")
	}
	return number, err
}

func (d *Desk) signRequest(ctx context.Context, c *client.Client, key ed25519.PrivateKey, p *Poll, proposed *proposal, most uint64) ([]byte, error) {
	quote, err := quoteFor(ctx, c, p, proposed.spec)
	if err != nil {
		return nil, err
	}
	marks, err := d.PriceOfMarks(ctx, p.ID)
	if err != nil {
		return nil, err
	}
	// Where gateways differ, the ledger decides: it takes the true charge, or refuses.
	cost := quote.LeastTotal() + marks
	if cost > most {
		return nil, problemf("The price has risen to %d coins. Nothing was paid. Reload this page to launch at that price.", cost)
	}
	balance, err := c.Balance(ctx, keyfile.Public(key))
	if err != nil && ctx.Err() != nil {
		return nil, err
	}
	if err == nil && balance < cost {
		return nil, problemf("This poll costs %d coins, and your account holds %d. Settings shows how to fund it. Your draft is saved.", cost, balance)
	}
	quote.Spec.MaxCharge = max(1, min(quote.Spec.MaxCharge, most-marks-quote.Fee))
	if proposed.spec.Roll != 0 {
		if quote.Spec.RollRevision, err = d.MarkLeavers(ctx, p.Standing.Front, quote.Spec.RollRevision); err != nil {
			return nil, err
		}
		return organising.New(c).SignOnRoll(ctx, key, proposed.registrar, quote.Spec, proposed.details, proposed.nonce())
	}
	return organising.New(c).SignDescribed(ctx, key, quote.Spec, proposed.details, proposed.nonce())
}

// settleLaunch makes a launching poll a real one, or a draft again. It needs d.acting.
func (d *Desk) settleLaunch(ctx context.Context, id string) error {
	p, err := d.db.Polls.Get(id)
	if err != nil || p.Stage() != Launching {
		return err
	}
	c, key, err := d.account()
	if err != nil {
		return err
	}
	number, refusal := c.Settle(ctx, p.Request)
	err = refusal
	if isFinal(refusal) {
		// This request made none, but a desk that was restored from a backup may have sent another.
		number, err = d.findLaunch(ctx, c, p, key, d.registrar(p))
	}
	if err != nil {
		return err
	}
	if number == 0 && api.ReasonOf(refusal) == api.Reason_REASON_DUPLICATE {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "another copy of this console has launched the poll, and the gateways do not list it yet")
	}
	err = d.db.Change(id, func(tx *store.Tables, p *Poll) error {
		p.Number, p.Request, p.Trouble = number, nil, ""
		if number != 0 && refusal != nil {
			p.Notice = launchedBefore
		}
		if number != 0 {
			return nil
		}
		p.Notice = "The poll was not launched. " + Explain(refusal)
		if p.Standing != nil && !p.IsRoll {
			return nil
		}
		return tx.Members.Clear(p)
	})
	if err == nil && number == 0 {
		return refusal
	}
	return err
}

// findPoll returns the number of the account's poll that has this registrar, or 0.
func findPoll(ctx context.Context, c *client.Client, account, registrar ed25519.PrivateKey) (uint64, error) {
	job, err := organising.New(c).FindRequest(ctx, keyfile.Public(account), keyfile.Public(registrar))
	return job.GetId(), err
}

func (d *Desk) registrar(p *Poll) ed25519.PrivateKey {
	if d.config.Registrar != nil {
		return d.config.Registrar
	}
	return ed25519.NewKeyFromSeed(p.Registrar)
}

// Cancel ends a poll in which nobody has voted.
func (d *Desk) Cancel(ctx context.Context, id string) error {
	return d.cancel(ctx, id, "A poll cannot be cancelled once somebody has voted.")
}

func (d *Desk) cancel(ctx context.Context, id string, tooLate Problem) error {
	return d.asRequester(ctx, id, func(ctx context.Context, c *client.Client, key ed25519.PrivateKey, number uint64) error {
		err := organising.New(c).Cancel(ctx, key, number)
		if api.ReasonOf(err) == api.Reason_REASON_TOO_LATE {
			return tooLate
		}
		if err != nil {
			return err
		}
		return d.Refresh(ctx, id)
	})
}

// asRequester acts on a poll with the key that paid for it, once it is sure that its number is still its own.
func (d *Desk) asRequester(ctx context.Context, id string, act func(context.Context, *client.Client, ed25519.PrivateKey, uint64) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, key, err := d.account()
	if err != nil {
		return err
	}
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return err
	}
	job, err := c.AnyRecord(ctx, p.Number)
	if err != nil {
		return err
	}
	if err := d.checkSamePoll(p, job); err != nil {
		return err
	}
	return act(ctx, c, key, p.Number)
}
