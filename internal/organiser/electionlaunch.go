package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// beginElection is [Desk.Launch] for one. It makes the roll if need be, and writes down that the contests are to be paid for.
// [Desk.carryOnLaunch] does that, which takes a while, and which [Desk.Run] begins again after a crash.
func (d *Desk) beginElection(ctx context.Context, c *client.Client, key ed25519.PrivateKey, p *Poll, most uint64) error {
	front, err := d.frontOf(p)
	if err != nil {
		return err
	}
	if refusal := d.checkElectionPrice(ctx, c, key, p, most); refusal != nil && !d.wasLaunched(ctx, c, key, p, front) {
		return refusal
	}
	if front.Stage() == Draft {
		if err = d.launchRoll(ctx, c, key, front); err == nil {
			err = d.Refresh(ctx, front.ID)
		}
	}
	if err != nil {
		return err
	}
	return d.db.ChangeIn(Draft, p.ID, func(_ *store.Tables, now *Poll) error {
		now.Plan, now.Notice, now.Election.Launching = p.Plan, "", true
		return nil
	})
}

func (d *Desk) checkElectionPrice(ctx context.Context, c *client.Client, key ed25519.PrivateKey, p *Poll, most uint64) error {
	review, err := d.reviewElection(ctx, c, key, p)
	if err != nil {
		return err
	}
	if review.LeastPrice > most {
		return problemf("The price has risen to %d coins. Nothing was paid. Reload this page to launch at that price.", review.LeastPrice)
	}
	balance, err := c.Balance(ctx, keyfile.Public(key))
	if err == nil && balance < review.LeastPrice {
		return problemf("This election costs %d coins, and your account holds %d. Settings shows how to fund it. Your draft is saved.", review.LeastPrice, balance)
	}
	return err
}

// wasLaunched reports whether a draft is known to be from a backup, and to have been paid for since. That may be why its account is short.
func (d *Desk) wasLaunched(ctx context.Context, c *client.Client, key ed25519.PrivateKey, p, front *Poll) bool {
	if front.Stage() == Draft {
		proposed, err := d.proposeRoll(ctx, c, key, front)
		return err == nil && proposed.earlier != 0
	}
	found, _ := d.seekElection(ctx, c, key, p, nil)
	return found != nil
}

// electionNonce is the same in every copy of this desk, so that one from an old backup can find what a later one paid for.
func (d *Desk) electionNonce(p *Poll) client.Nonce {
	return (&proposal{registrar: d.registrar(p), draft: p.ID}).nonce()
}

// seekElection returns what has been launched of an election, by this copy of the desk or another, or nil.
func (d *Desk) seekElection(ctx context.Context, c *client.Client, key ed25519.PrivateKey, p *Poll, draft *election.Draft) (*election.Election, error) {
	if _, isNew := d.newDrafts.Load(p.ID); isNew {
		return nil, nil
	}
	others, err := d.db.Polls.OnRoll(p)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, other := range slices.DeleteFunc(others, func(other *Poll) bool { return other.ID == p.ID || other.PartOf == p.ID }) {
		numbers = append(numbers, other.Number)
	}
	return election.Seek(ctx, c, keyfile.Public(key), p.Standing.Number, d.electionNonce(p), draft, numbers)
}

// FinishLaunch pays for the contests of a launched election that have no poll, or whose poll got no key.
func (d *Desk) FinishLaunch(id string) error {
	return d.db.Change(id, func(_ *store.Tables, p *Poll) error {
		if !p.IsElection || p.Stage() == Draft {
			return Problem("This is no election that has been launched.")
		}
		p.Notice, p.Election.Launching = "", true
		return nil
	})
}

// carryOnLaunch leaves an election launching for as long as the fate of any request is unknown.
func (d *Desk) carryOnLaunch(ctx context.Context, id string) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	p, err := d.db.Polls.Get(id)
	if err != nil || !p.Election.Launching {
		return err
	}
	saved, err := d.db.Files.Get(id, store.LaunchFile)
	if err != nil {
		return err
	}
	journal, err := election.OpenJournal(saved, func(data []byte) error { return d.db.Files.Put(id, store.LaunchFile, data) })
	if err != nil {
		return Problem(sentence(err.Error()))
	}
	e, failure := d.requestContests(ctx, id, journal)
	_, isProblem := errors.AsType[Problem](failure)
	isRefused := isProblem || isFinal(failure) || errors.Is(failure, election.ErrOtherDraft)
	isDone := failure == nil || (isRefused && (e != nil || !journal.HasContests() || p.Number != 0))
	err = d.db.Change(id, func(tx *store.Tables, p *Poll) error {
		if err := enterContests(tx, p, e); err != nil {
			return err
		}
		p.Election.Launching = !isDone
		switch {
		case !isDone || failure == nil:
		case errors.Is(failure, election.ErrOtherDraft):
			p.Notice = electionLaunchedBefore
		case p.Number == 0:
			p.Notice = "The election was not launched. " + Explain(failure)
		default:
			p.Notice = "Not every contest was launched. " + Explain(failure)
		}
		return foldContests(tx, p)
	})
	if isDone {
		return err
	}
	return cmp.Or(err, failure)
}

const electionLaunchedBefore = "This draft was launched already, before a restore or by another copy of this console, and nothing more was paid. " +
	"The election has the contests and the closing time of that launch, and no change made since."

// requestContests returns the election whenever some of its polls may be known.
func (d *Desk) requestContests(ctx context.Context, id string, journal *election.Journal) (*election.Election, error) {
	c, key, err := d.account()
	if err != nil {
		return nil, err
	}
	launch := election.Launch{Client: organising.New(c), Payer: key, Journal: journal, Limit: func(ctx context.Context) (context.Context, context.CancelFunc) {
		return context.WithTimeout(ctx, 2*patience)
	}}
	preparing, cancel := launch.Limit(ctx)
	defer cancel()
	p, err := d.readStanding(preparing, c, id)
	if err != nil {
		return nil, err
	}
	launch.Registrar = d.registrar(p)
	journal.UseNonce(d.electionNonce(p))
	draft, undrafted := d.draftElection(p, c.Genesis(), key, journal.Now())
	if launch.Found, err = d.seekElection(preparing, c, key, p, draft); err != nil {
		return nil, err
	}
	if undrafted != nil {
		return launch.Found, undrafted
	}
	revision, err := d.MarkLeavers(preparing, p.Standing.Front, draft.Requests[0].Spec.RollRevision)
	if err != nil {
		return nil, err
	}
	for _, r := range draft.Requests {
		r.Spec.RollRevision = revision
	}
	e, err := launch.Request(ctx, draft)
	return cmp.Or(e, launch.Found), err
}

// enterContests gives a row to each poll that has none.
func enterContests(tx *store.Tables, p *Poll, e *election.Election) error {
	if e == nil {
		return nil
	}
	for _, contest := range e.Contests {
		if contest.Job == nil {
			continue
		}
		row := newPoll(plan.Copy(contest.Job.Spec(), contest.Details, p.Plan.Closes))
		row.ID, row.Number, row.PartOf, row.Place, row.Roll = fmt.Sprint(p.ID, "-", contest.Job.Id), contest.Job.Id, p.ID, contest.Place, p.Roll
		row.Plan.VotesMayShow, row.Admitted = contest.Job.Spec().GetVotesMayShow(), contest.Voters
		has, err := tx.Polls.Has(row.ID)
		if err == nil && !has {
			err = cmp.Or(row.SetJob(contest.Job), tx.Polls.Put(row))
		}
		if err == nil && p.Number == 0 {
			p.Number = row.Number
			p.Election.Message, err = proto.Marshal(contest.Details.Election)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
