package organiser

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"database/sql"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A standing roll and all its polls have one [Register]. It is the store alone, with no register file,
// since a roll of millions cannot be written out after each change.

func (r *Register) isStanding() bool { return r.job.Spec().GetRoll() != 0 }

// takeInStanding makes the rows of the roll and of the poll, as need be.
func (r *Register) takeInStanding(tx *sql.Tx) error {
	polls, err := queryPolls(tx, "ORDER BY rowid")
	if err != nil {
		return err
	}
	front := newRoll(fmt.Sprint(r.job.RollID()), plan.Poll{})
	if front.Number = r.job.RollID(); len(polls) > 0 {
		front = polls[0]
	}
	known := front.job.Spec().GetRegistrar()
	if !front.IsRoll || front.Number != r.job.RollID() || (known != nil && !bytes.Equal(known, keyfile.Public(r.config.Registrar))) {
		return fmt.Errorf("%s %w", r.File, ErrOtherRegister)
	}
	r.decimals = front.Standing.Decimals
	if err := putPoll(tx, front); err != nil {
		return err
	}
	return front.listPoll(tx, r.job.GetId())
}

// listPoll gives a poll of a register's standing roll its row, unless it has one.
func (r *Roll) listPoll(tx *sql.Tx, number uint64) error {
	p := newPoll(plan.Poll{})
	p.ID, p.Number, p.Roll = fmt.Sprint(number), number, *r
	if there, err := queryPolls(tx, "WHERE id = ?", p.ID); err != nil || len(there) > 0 {
		return err
	}
	return putPoll(tx, p)
}

// ListPoll notes a new poll of the standing roll, so that no more members join than it has room for.
func (r *Register) ListPoll(number uint64) error {
	return r.change(r.ID, func(tx *sql.Tx, front *Poll) error { return front.listPoll(tx, number) })
}

// Registrar returns the key that signs the passes, and must agree to each poll of a standing roll.
func (r *Register) Registrar() ed25519.PrivateKey { return r.config.Registrar }

// StartStanding lists the members that a standing roll was made with, unless they are here already. Its messages take their words from written.
func (r *Register) StartStanding(made *api.VoterRoll, members *roll.List, written plan.Poll) error {
	return r.change(r.ID, func(tx *sql.Tx, p *Poll) error {
		if first, err := p.holders(tx, "AND id = 0"); err != nil || len(first) > 0 {
			return err
		}
		if err := p.enrolFirst(tx, r.config.Registrar, members, made.GetListDigest()); err != nil {
			return err
		}
		p.Plan, r.decimals = written, members.Decimals
		return p.setJob(p.job)
	})
}

// Members hands over those who have not left, some at a time.
func (r *Register) Members(take func([]Member) error) error {
	p, err := getPoll(r.db, r.ID)
	if err != nil {
		return err
	}
	return p.inBatches(r.db, "AND weight > 0", take)
}

// Electorate returns whom a new poll on the standing roll would be for.
func (r *Register) Electorate(ctx context.Context) (plan.Electorate, error) {
	if _, err := r.readStanding(ctx, r.config.Client, r.ID); err != nil {
		return plan.Electorate{}, err
	}
	return r.electorate(r.ID)
}

// Amendment returns the one that has begun and not ended, or nil.
func (r *Register) Amendment() (*rollchange.Amendment, error) {
	p, err := getPoll(r.db, r.ID)
	if err != nil {
		return nil, err
	}
	return p.Standing.Amendment, nil
}
