package organiser

import (
	"context"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/payment"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// settleLaunch makes a launching poll a real one, or a draft again. It needs d.acting.
func (d *Desk) settleLaunch(ctx context.Context, id string) error {
	p, err := d.db.Polls.Get(id)
	if err != nil || p.Stage() != Launching {
		return err
	}
	return d.payForLaunch(ctx, p, nil, nil)
}

// payForLaunch needs begin and sign only for a draft. Begin is stored together with the request.
func (d *Desk) payForLaunch(ctx context.Context, p *Poll, begin func(*store.Tables, *Poll) error, sign payment.Sign) error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	note := &launchNote{desk: d, poll: p, begin: begin}
	number, err := payment.Once(ctx, note, c.Settle, sign)
	if err != nil && note.wasLaunched {
		return nil
	}
	if err != nil {
		return err
	}
	return d.db.Set(p.ID, func(p *Poll) { p.Number, p.Request, p.Trouble = number, nil, "" })
}

// A launchNote keeps a request in its poll's record.
type launchNote struct {
	desk  *Desk
	poll  *Poll
	begin func(*store.Tables, *Poll) error
	// wasLaunched says that the request was refused, and that another copy's has made the poll.
	wasLaunched bool
}

func (n *launchNote) Saved() []byte { return n.poll.Request }

func (n *launchNote) Save(request []byte) error {
	return n.desk.db.ChangeIn(Draft, n.poll.ID, func(tx *store.Tables, p *Poll) error {
		n.poll, p.Request = p, request
		return n.begin(tx, p)
	})
}

// Refused never signs anew, since the organiser agreed to a price and a closing time that may no longer hold.
func (n *launchNote) Refused(ctx context.Context, refusal error) (signAnew bool, err error) {
	number, err := n.madeByAnother(ctx, refusal)
	if err != nil {
		return false, err
	}
	if number == 0 && api.ReasonOf(refusal) == api.Reason_REASON_DUPLICATE {
		return false, api.Refuse(api.Reason_REASON_UNAVAILABLE, "another copy of this console has launched the poll, and the gateways do not list it yet")
	}
	err = n.desk.db.Change(n.poll.ID, func(tx *store.Tables, p *Poll) error {
		if p.Number, p.Request, p.Trouble = number, nil, ""; number != 0 {
			if p.Notice = launchedBefore; p.IsRoll {
				p.Notice = rollMadeBefore
			}
			return nil
		}
		p.Notice = "The poll was not launched. " + Explain(refusal)
		if p.Standing != nil && !p.IsRoll {
			return nil
		}
		return tx.Members.Clear(p)
	})
	n.wasLaunched = number != 0 && err == nil
	return false, err
}

// madeByAnother returns the poll or roll that the draft has made, or 0. This request made none, but one from before a restore may have.
func (n *launchNote) madeByAnother(ctx context.Context, refusal error) (uint64, error) {
	if paid, ok := errors.AsType[*client.PaidBeforeError](refusal); ok {
		return paid.Job, nil
	}
	c, key, err := n.desk.account()
	if err != nil {
		return 0, err
	}
	return n.desk.findLaunch(ctx, c, n.poll, key, n.desk.registrar(n.poll))
}
