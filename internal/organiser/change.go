package organiser

import (
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// changeRoll returns nil once the log shows this very change. It signs a write only if no earlier one can be made.
func (d *Desk) changeRoll(ctx context.Context, p *Poll, planned *rollchange.Change, raised []*api.Generation, save func() error) error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	payer, err := d.payer()
	if err != nil {
		return err
	}
	if planned.Write != nil {
		if _, err := c.Settle(ctx, planned.Write); api.ReasonOf(err) != api.Reason_REASON_EXPIRED {
			return forGood(err)
		}
	}
	change := &api.ChangeRoll{Roll: p.Number, Follows: planned.Follows, Size: planned.Size, ListDigest: planned.Digest, Generations: raised}
	if planned.Write, err = organising.New(c).SignChange(ctx, payer, d.registrar(p), change); err != nil {
		return err
	}
	if err := save(); err != nil {
		return err
	}
	_, err = c.Settle(ctx, planned.Write)
	return forGood(err)
}

// A neverMade is the refusal of an issuing's only write.
type neverMade struct{ error }

func (e neverMade) Unwrap() error { return e.error }

// forGood is for the errors of settling, whose refusals Q replicas have signed.
func forGood(err error) error {
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_STALE:
		return rollchange.Error{Obstacle: rollchange.Overtaken}
	case isFinal(err):
		return neverMade{err}
	}
	return err
}

// payer pays for the changes that a poll's charge has not.
func (d *Desk) payer() (ed25519.PrivateKey, error) {
	if d.config.Payer != nil {
		return d.config.Payer, nil
	}
	_, key, err := d.account()
	return key, err
}
