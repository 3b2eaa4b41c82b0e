package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

func (d *Desk) isElection(id string) bool {
	p, err := d.db.Polls.Get(id)
	return err == nil && p.IsElection
}

// A steering is one of the core's changes to all the contests of an election.
type steering func(*election.Election, context.Context, *organising.Client, ed25519.PrivateKey) error

// steerElection shows a change the contests' latest records, and keeps those that it leaves.
func (d *Desk) steerElection(ctx context.Context, id string, change steering) error {
	d.acting.Lock() // so that a launch adds no contest that the change would miss
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	c, key, err := d.account()
	if err != nil {
		return err
	}
	e, rows, err := d.storedElection(id)
	if err != nil {
		return err
	}
	err = election.Each(ctx, e.Contests, election.AtOnce, func(ctx context.Context, i int, contest election.Contest) error {
		if contest.Job == nil || contest.Job.Stage.Final() {
			return nil
		}
		job, err := c.Job(ctx, contest.Job.Id)
		if err != nil {
			return err
		}
		e.Contests[i].Job = job
		return d.checkSamePoll(rows[i], job)
	})
	if err != nil {
		return explainContests(err, nothingChanged)
	}
	failure := change(e, ctx, organising.New(c), key)
	for i, contest := range e.Contests {
		if contest.Job != nil && contest.Job != rows[i].Job {
			err = cmp.Or(err, d.noteRecord(rows[i].ID, contest.Job))
		}
	}
	if _, isPartlyDone := failure.(*election.PartialError); isPartlyDone {
		failure = explainContests(failure, "It was done for any other contest. Do it again to finish.")
	}
	return cmp.Or(explainContests(inWords(failure), nothingChanged), err, d.refreshElection(id))
}

const nothingChanged = "So no contest was changed."

// releaseElection is safe to repeat.
func (d *Desk) releaseElection(ctx context.Context, id string) error {
	locked, rows, err := d.lockedContests(id)
	if err != nil {
		return err
	}
	err = election.Each(ctx, locked, releasesAtOnce, func(ctx context.Context, _ int, contest election.Contest) error {
		if row := rows[contest.Place]; row.IsLocked() {
			return d.release(ctx, row.ID)
		}
		return nil
	})
	return cmp.Or(explainContests(err, "Any other is released. Do it again to finish."), d.refreshElection(id))
}

// releasesAtOnce is small, since each fetches megabytes.
const releasesAtOnce = 4

// lockedContests refuses while any is under way.
func (d *Desk) lockedContests(id string) ([]election.Contest, []*Poll, error) {
	e, rows, err := d.storedElection(id)
	if err != nil {
		return nil, nil, err
	}
	locked, err := e.Locked()
	return locked, rows, err
}
