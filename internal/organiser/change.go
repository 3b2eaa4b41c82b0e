package organiser

import (
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/payment"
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
	_, err = payment.Once(ctx, changeNote{planned, save}, c.Settle, func() ([]byte, error) {
		change := &api.ChangeRoll{
			Roll: p.Number, Follows: planned.Follows, Size: planned.Size, ListDigest: planned.Digest, Generations: raised, UnlessVotedIn: planned.UnlessVotedIn,
			ProxiesEndMs: planned.ProxiesEndMs,
		}
		return organising.New(c).SignChange(ctx, payer, d.registrar(p), change)
	})
	if api.ReasonOf(err) == api.Reason_REASON_STALE {
		return rollchange.Error{Obstacle: rollchange.Overtaken}
	}
	return err
}

// A changeNote keeps a write in the plan that it is for.
type changeNote struct {
	planned *rollchange.Change
	save    func() error
}

func (n changeNote) Saved() []byte { return n.planned.Write }

func (n changeNote) Save(write []byte) error {
	n.planned.Write = write
	return n.save()
}

// Refused leaves the plan to its caller, who gives it up unless the write only came too late.
func (n changeNote) Refused(_ context.Context, refusal error) (signAnew bool, err error) {
	return api.ReasonOf(refusal) == api.Reason_REASON_EXPIRED, nil
}

// payer pays for the changes that a poll's charge has not.
func (d *Desk) payer() (ed25519.PrivateKey, error) {
	if d.config.Payer != nil {
		return d.config.Payer, nil
	}
	_, key, err := d.account()
	return key, err
}
