package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"database/sql"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A command changes a register's roll in steps, since it has a file of passes to write before it is done:
// [Register.Add] or [Register.ReplacePass], then [Register.Settle], [Register.Passes] and [Register.Done].

// A Destination sets an issuing's File and Asked before it is stored, or refuses it.
type Destination func(*Issuing) error

// Add begins to give passes to voters.
func (r *Register) Add(ctx context.Context, a Addition, to Destination) error {
	a.origin = r.origin
	return r.begin(ctx, to, func(c census) (*Issuing, error) { return c.planAddition(a) })
}

// ReplacePass begins to replace that of a voter who is named by number, address or name.
// The address is empty if it stays the same, and first and differentPeople are as in an [Addition].
func (r *Register) ReplacePass(ctx context.Context, who, address string, first *uint32, differentPeople bool, to Destination) error {
	return r.begin(ctx, to, func(c census) (*Issuing, error) {
		if len(c.voters) == 0 {
			return nil, RollError{Obstacle: NoRoll}
		}
		old, err := c.find(who)
		if err != nil {
			return nil, err
		}
		holder, _ := c.holder(old) // a number with none is refused below
		u, err := c.planReplacement(old, cmp.Or(address, holder.Email), first)
		if err == nil && !differentPeople && u.Voters[0].Key() != holder.Key() {
			err = c.checkFollowsOn(u.First, u.Voters)
		}
		return u, err
	})
}

func (r *Register) begin(ctx context.Context, to Destination, plan func(census) (*Issuing, error)) error {
	return r.beginIssuing(ctx, r.ID, func(c census) (*Issuing, error) {
		u, err := plan(c)
		if err != nil {
			return nil, err
		}
		return u, to(u)
	})
}

// Redirect gives the unfinished issuing another file.
func (r *Register) Redirect(file string) error {
	return r.set(r.ID, func(p *Poll) { p.Issuing.File = file })
}

// Unfinished returns the issuing that has been begun and is not done, or nil.
func (r *Register) Unfinished() (*Issuing, error) {
	p, err := getPoll(r.db, r.ID)
	if err != nil {
		return nil, err
	}
	return p.Issuing, nil
}

// Settle has the network count the unfinished issuing's numbers, which may change them. After an error it is still under way,
// and after a refusal it is given up. The register file is written in any case, so there is never a pass which that lacks.
func (r *Register) Settle(ctx context.Context) (refusal, err error) {
	refusal, err = r.settleIssuing(ctx, r.ID)
	return refusal, cmp.Or(err, r.export())
}

// Passes returns those who are to have an entered issuing's passes, in the roll's order.
func (r *Register) Passes(u *Issuing) ([]Voter, error) {
	p, err := getPoll(r.db, r.ID)
	if err != nil {
		return nil, err
	}
	voters, err := p.holders(r.db, "AND serial >= ? AND serial < ?", u.First, u.end())
	return slices.DeleteFunc(voters, func(v Voter) bool { return slices.Contains(p.Told, v.Serial) || (p.keepsNumbers() && p.lacksLink(v)) }), err
}

// Done forgets the unfinished issuing, once its passes are written.
func (r *Register) Done() error { return r.set(r.ID, func(p *Poll) { p.Issuing = nil }) }

// Lacks returns how many added voters, and how many replacements, the register has yet to be told of.
func (r *Register) Lacks() (voters, replacements int, err error) {
	p, err := getPoll(r.db, r.ID)
	if err != nil {
		return 0, 0, err
	}
	var known int
	err = r.db.QueryRow("SELECT count(*) FROM members WHERE roll = ?", p.rollID).Scan(&known)
	public := r.bestRoll(p)
	if err != nil || (known >= int(public.Size) && slices.Equal(p.Revocations, p.retired()) && len(p.Ledger.Generations) == 0) { // as nearly always, so the roll is not read
		return 0, 0, err
	}
	holders, err := p.holders(r.db, "")
	c := r.census(p, holders, public)
	return c.unlisted(), len(c.untold()), err
}

// RecallVoters is [Desk.Recall] for several. It returns how many were news: none, if the store has outlived a lost register file.
func (r *Register) RecallVoters(ctx context.Context, voters roll.Roll) (int, error) {
	return r.recall(ctx, func(_ *sql.Tx, c census) (int, error) {
		listed := map[string]bool{}
		for _, v := range c.members(c.voters) {
			listed[v.Key()] = true
		}
		if c.checkWhole() == nil && !slices.ContainsFunc(voters, func(v roll.Voter) bool { return !listed[v.Key()] }) {
			return 0, nil
		}
		return len(voters), c.recall(voters)
	})
}

// RecallPass is [Desk.RecallReplacement] for a voter who is named by number, address or name. It counts as [Register.RecallVoters] does.
func (r *Register) RecallPass(ctx context.Context, who, address string) (int, error) {
	return r.recall(ctx, func(tx *sql.Tx, c census) (int, error) {
		if c.lacksFirstRoll() {
			return 0, RollError{Obstacle: NoRoll}
		}
		if c.checkTold() == nil && c.hasReplaced(who) {
			return 0, nil
		}
		old, err := c.find(who)
		if err != nil {
			return 0, err
		}
		return 1, c.recallReplacement(tx, old, address)
	})
}

func (c census) hasReplaced(who string) bool {
	if c.keepsNumbers() {
		serial, err := c.find(who)
		return err == nil && c.Ledger.Generations[serial] > 0
	}
	c.voters = nil
	for serial, v := range c.Former {
		c.voters = append(c.voters, Voter{Serial: serial, Voter: v})
	}
	old, err := c.find(who)
	return err == nil && slices.Contains(c.Replaced, old)
}

func (r *Register) recall(ctx context.Context, tell func(*sql.Tx, census) (int, error)) (news int, err error) {
	err = r.takeCensus(ctx, r.ID, func(tx *sql.Tx, c census) (err error) {
		news, err = tell(tx, c)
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
func (r *Register) Pass(v Voter) client.Pass {
	return derivePass(r.config.Client, r.config.Registrar, r.job, v)
}

func derivePass(c *client.Client, registrar ed25519.PrivateKey, job *api.Job, v Voter) client.Pass {
	_, cell, _ := v.In(job.Spec()) // that was checked when they were added
	return organising.New(c).PassFor(registrar, job, organising.Voter{Serial: v.Serial, Generation: v.Generation, Group: cell, Weight: v.Weight})
}
