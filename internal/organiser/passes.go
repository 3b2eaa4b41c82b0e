package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A command changes a register's roll in steps, since it has a file of passes to write before it is done:
// [Register.Begin], [Register.Settle], writing the passes, and [Register.Done].

// Begin plans a change, and stores it.
func (r *Register) Begin(ctx context.Context, request rollchange.Request, to Destination) error {
	return r.beginChange(ctx, r.ID, request, to)
}

// Redirect gives the unfinished issuing another file.
func (r *Register) Redirect(file string) error {
	return r.db.Set(r.ID, func(p *Poll) { p.Issuing.File = file })
}

// Unfinished returns the issuing that has been begun and is not done, or nil.
func (r *Register) Unfinished() (*rollchange.Issuing, error) {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil {
		return nil, err
	}
	return p.Issuing, nil
}

// Settle has the network make the change that is under way, which may move an issuing's numbers. After an error it is still under way,
// and after a refusal it is given up. The register file is written in any case, so there is never a pass which that lacks.
func (r *Register) Settle(ctx context.Context, limit Limit) (refusal, err error) {
	refusal, err = r.settleChange(ctx, r.ID, limit)
	if r.isStanding() { // which has no such file
		return refusal, err
	}
	if p, unread := r.db.Polls.Get(r.ID); cmp.Or(refusal, err, unread) == nil {
		r.noteSites(ctx, r.config.Client, p) // for a sign-in site that shares the store; the passes do not need it
	}
	return refusal, cmp.Or(err, r.export())
}

// Passes returns those who are to have an entered issuing's passes, in the roll's order.
func (r *Register) Passes(u *rollchange.Issuing) ([]Member, error) {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil {
		return nil, err
	}
	voters, err := r.db.Members.List(p, store.WithSerials(u.First, u.End()))
	return slices.DeleteFunc(voters, func(v Member) bool { return slices.Contains(p.Told, v.Serial) || (p.KeepsNumbers() && p.LacksLink(v)) }), err
}

// Done forgets the change, once its passes are written.
func (r *Register) Done() error {
	return r.db.Set(r.ID, func(p *Poll) {
		if p.IsBeingAmended() {
			p.Columns, p.Standing.Amendment = cmp.Or(p.Standing.Amendment.Columns, p.Columns), nil
		}
		p.Issuing = nil
	})
}

// Lacks returns how many added voters, and how many replacements, the register has yet to be told of.
func (r *Register) Lacks() (voters, replacements int, err error) {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil {
		return 0, 0, err
	}
	known, err := r.db.Members.Count(p)
	public := r.bestRoll(p)
	if err != nil || (known >= public.Size && slices.Equal(p.Revocations, p.Retired()) && len(p.Ledger.Generations) == 0) { // as nearly always, so the roll is not read
		return 0, 0, err
	}
	c, err := r.census(r.db.Tables, p, public)
	return c.Unlisted(), len(c.Untold()), err
}

// RecallVoters is [Desk.Recall] for several. It returns how many were news: none, if the store has outlived a lost register file.
func (r *Register) RecallVoters(ctx context.Context, voters roll.Roll) (int, error) {
	return r.recall(ctx, func(_ *store.Tables, _ *Poll, c rollchange.Census) (int, error) {
		if c.Knows(voters) {
			return 0, nil
		}
		return len(voters), c.Recall(voters)
	})
}

// RecallPass is [Desk.RecallReplacement] for a voter who is named by number, address or name. It counts as [Register.RecallVoters] does.
func (r *Register) RecallPass(ctx context.Context, who, address string) (int, error) {
	return r.recall(ctx, func(tx *store.Tables, p *Poll, c rollchange.Census) (int, error) {
		old, isNews, err := c.FindUntold(who)
		if !isNews {
			return 0, err
		}
		return 1, recallReplacement(tx, p, c, old, address)
	})
}

func (r *Register) recall(ctx context.Context, tell func(*store.Tables, *Poll, rollchange.Census) (int, error)) (news int, err error) {
	err = r.takeCensus(ctx, r.ID, func(tx *store.Tables, p *Poll, c rollchange.Census) (err error) {
		news, err = tell(tx, p, c)
		return err
	})
	if err != nil {
		return 0, err
	}
	return news, r.export()
}

// Decimals is how many the poll's weights have.
func (r *Register) Decimals() count.Decimals { return r.decimals }

// Pass returns a voter's, which is the same each time.
func (r *Register) Pass(v Member) client.Pass {
	return derivePass(r.config.Client, r.config.Registrar, r.job, v)
}

func derivePass(c *client.Client, registrar ed25519.PrivateKey, job *api.Job, v Member) client.Pass {
	_, cell, _ := v.In(job.Spec()) // that was checked when they were added
	return organising.New(c).PassFor(registrar, job, organising.Voter{Serial: v.Serial, Generation: v.Generation, Group: cell, Weight: v.Weight})
}
