package organiser

import (
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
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
	if p.IsElection {
		return d.beginElection(ctx, c, key, p, most)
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
	begin := func(tx *store.Tables, now *Poll) (err error) {
		now.Plan, now.Reading, now.Registrar, now.Notice = p.Plan, p.Reading, proposed.registrar.Seed(), ""
		if now.Number = number; number != 0 {
			now.Notice = launchedBefore
		}
		if now.Standing != nil {
			if now.Admitted = proposed.crowds.Size(); number == 0 { // or else it opened at another time
				now.Inquorate = store.Inquorate{}
				now.Inquorate.AtOpening, err = lackOfQuorum(tx, now, "voting opened")
			}
			return err
		}
		return tx.Members.Enrol(now, rollchange.Numbered(proposed.voters, 0, organising.ShuffledNumbers(proposed.registrar, len(proposed.voters))))
	}
	if number != 0 {
		return d.db.ChangeIn(Draft, id, begin)
	}
	return d.payForLaunch(ctx, p, begin, func() ([]byte, error) { return d.signRequest(ctx, c, key, p, proposed, most) })
}

const launchedBefore = "This draft was launched already, before a restore or by another copy of this console, and nothing more was paid. " +
	"The poll has the questions and the closing time of that launch, and no change made since. Look at its public page before you invite anybody. " +
	"To use your changes, duplicate it, launch the copy, and cancel this one."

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

func (d *Desk) registrar(p *Poll) ed25519.PrivateKey {
	if d.config.Registrar != nil {
		return d.config.Registrar
	}
	return ed25519.NewKeyFromSeed(p.Registrar)
}

// Cancel ends a poll in which nobody has voted.
func (d *Desk) Cancel(ctx context.Context, id string) error {
	if d.isElection(id) {
		return d.steerElection(ctx, id, (*election.Election).Cancel)
	}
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
	if p.IsElection { // which has its first contest's number
		return Problem("That cannot be done to a whole election.")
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
