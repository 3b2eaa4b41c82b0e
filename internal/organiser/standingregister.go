package organiser

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A standing roll and all its polls have one [Register]. It is the store alone, with no register file,
// since a roll of millions cannot be written out after each change.

func (r *Register) isStanding() bool { return r.job.Spec().GetRoll() != 0 }

// takeInStanding makes the rows of the roll and of the poll, as need be.
func (r *Register) takeInStanding(tx *store.Tables) error {
	polls, err := tx.Polls.All()
	if err != nil {
		return err
	}
	front := newRoll(fmt.Sprint(r.job.RollID()), plan.Poll{})
	if front.Number = r.job.RollID(); len(polls) > 0 {
		front = polls[len(polls)-1]
	}
	known := front.Job.Spec().GetRegistrar()
	if !front.IsRoll || front.Number != r.job.RollID() || (known != nil && !bytes.Equal(known, keyfile.Public(r.config.Registrar))) {
		return fmt.Errorf("%s %w", r.File, ErrOtherRegister)
	}
	r.decimals = front.Standing.Decimals
	if err := tx.Polls.Put(front); err != nil {
		return err
	}
	return listPoll(tx, front, r.job.GetId())
}

// listPoll gives a poll of a register's standing roll its row, unless it has one.
func listPoll(tx *store.Tables, front *Poll, number uint64) error {
	p := newPoll(plan.Poll{})
	p.ID, p.Number, p.Roll = fmt.Sprint(number), number, front.Roll
	if there, err := tx.Polls.Has(p.ID); err != nil || there {
		return err
	}
	return tx.Polls.Put(p)
}

// ListPoll notes a new poll of the standing roll, so that no more members join than it has room for.
func (r *Register) ListPoll(number uint64) error {
	return r.db.Change(r.ID, func(tx *store.Tables, front *Poll) error { return listPoll(tx, front, number) })
}

// Registrar returns the key that signs the passes, and must agree to each poll of a standing roll.
func (r *Register) Registrar() ed25519.PrivateKey { return r.config.Registrar }

// StartStanding lists the members that a standing roll was made with, unless they are here already. Its messages take their words from written.
func (r *Register) StartStanding(made *api.VoterRoll, members *roll.List, written plan.Poll) error {
	return r.db.Change(r.ID, func(tx *store.Tables, p *Poll) error {
		if first, err := tx.Members.List(p, store.WithID(0)); err != nil || len(first) > 0 {
			return err
		}
		if err := enrolFirst(tx, p, r.config.Registrar, members, made.GetListDigest()); err != nil {
			return err
		}
		p.Plan, r.decimals = written, members.Decimals
		return p.SetJob(p.Job)
	})
}

// Members hands over those who have not left, some at a time.
func (r *Register) Members(take func([]Member) error) error {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil {
		return err
	}
	return r.db.Members.InBatches(p, store.Present, take)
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
	p, err := r.db.Polls.Get(r.ID)
	if err != nil {
		return nil, err
	}
	return p.Standing.Amendment, nil
}

// ReadOpenPolls learns when a standing roll's polls close, which its messages say. Other commands may have moved that, or ended them.
func (r *Register) ReadOpenPolls(ctx context.Context) error {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil || !p.IsRoll {
		return err
	}
	return r.readOpenPolls(ctx, r.config.Client, p, false)
}
