package organiser

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// Moves are numbered, and each asks for an end that can be seen to hold. So none is written
// down first: whether or not a lost one was made, the poll's record says so, and asking again is safe.

// Extend puts off an open poll's close.
func (d *Desk) Extend(ctx context.Context, id string, closes time.Time) error {
	if d.isElection(id) {
		return d.steerElection(ctx, id, func(e *election.Election, ctx context.Context, c *organising.Client, key ed25519.PrivateKey) error {
			return namingTheRules(e.Extend(ctx, c, key, closes))
		})
	}
	return d.moveClose(ctx, id, func(ctx context.Context, c *client.Client, key ed25519.PrivateKey, number uint64) (*api.Job, error) {
		job, err := organising.New(c).Extend(ctx, key, number, closes)
		return job, namingTheRules(err)
	})
}

// namingTheRules says where a console moves the proxies' end.
func namingTheRules(err error) error {
	if _, ok := errors.AsType[organising.ProxiesEndError](err); ok {
		return Problem("The proxies would end before voting does. First choose a later end for the meeting, under Proxies, Rules.")
	}
	return err
}

// CloseNow closes a poll as soon as the network allows.
func (d *Desk) CloseNow(ctx context.Context, id string) error {
	if d.isElection(id) {
		return d.steerElection(ctx, id, (*election.Election).CloseNow)
	}
	return d.closeNotingQuorum(id, func() error {
		return d.moveClose(ctx, id, func(ctx context.Context, c *client.Client, key ed25519.PrivateKey, number uint64) (*api.Job, error) {
			return organising.New(c).CloseNow(ctx, key, number)
		})
	})
}

func (d *Desk) moveClose(ctx context.Context, id string, move func(context.Context, *client.Client, ed25519.PrivateKey, uint64) (*api.Job, error)) error {
	return d.asRequester(ctx, id, func(ctx context.Context, c *client.Client, key ed25519.PrivateKey, number uint64) error {
		job, err := move(ctx, c, key, number)
		if api.ReasonOf(err) == api.Reason_REASON_TOO_LATE {
			return Problem("The poll closed first, and cannot be opened again.")
		}
		if err != nil {
			return err
		}
		return d.noteRecord(id, job)
	})
}
