package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
)

func newRoll(id string, written plan.Poll) *Poll {
	p := newPoll(written)
	p.ID, p.IsRoll, p.Standing = id, true, &rollchange.Standing{Front: id}
	p.Wording.Invitation = outbox.RollInvitation
	return p
}

// NewRoll returns the id of a standing roll's draft. It is named, given its members, reviewed and launched as a poll's is.
func (d *Desk) NewRoll(written plan.Poll) (string, error) {
	p := newRoll(newID(), written)
	d.newDrafts.Store(p.ID, nil)
	return p.ID, d.db.Transact(func(tx *store.Tables) error { return tx.Polls.Put(p) })
}

// firstMembers refuses a roll's draft that is not ready.
func firstMembers(tx *store.Tables, p *Poll) (*Import, *roll.List, error) {
	if strings.TrimSpace(p.Plan.Title) == "" {
		return nil, nil, Problem("The roll has no name yet.")
	}
	in, err := settledRoll(tx, p)
	if err != nil {
		return nil, nil, err
	}
	members, err := roll.NewList(roll.Whole(in.roll, in.Form), roll.Decisions{GroupsAsWritten: true})
	if layout := p.Reading.Layout; err == nil && p.ForElection != "" && layout.Header && len(members.Groups) == 1 { // which is otherwise called only Group
		members.Groups[0].Name = cmp.Or(in.Top[0].Cell(layout.Groups()[0]), members.Groups[0].Name)
	}
	return in, members, err
}

func (d *Desk) reviewRoll(ctx context.Context, c *client.Client, p *Poll) (*Review, error) {
	in, members, err := firstMembers(d.db.Tables, p)
	if err != nil {
		return nil, err
	}
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil, err
	}
	review := &Review{Voters: uint32(members.Size), Warnings: in.Warnings, Distinctive: in.Distinctive, LeastPrice: price.NewRoll(settings.Settings, 0)}
	for _, breakdown := range members.Groups {
		review.Groups = append(review.Groups, breakdown.Groups...)
	}
	return review, nil
}

// A rollProposal is the same at every attempt, even from an old backup, so that the roll can be known on the network by its key.
// Other members get another key, since the same voter number would mean somebody else.
type rollProposal struct {
	members   *roll.List
	nonce     client.Nonce
	registrar ed25519.PrivateKey
	// earlier is the number of a roll that was made of it, or zero.
	earlier uint64
}

func (d *Desk) proposeRoll(ctx context.Context, c *client.Client, payer ed25519.PrivateKey, p *Poll) (r rollProposal, _ error) {
	in, members, err := firstMembers(d.db.Tables, p)
	if err != nil {
		return r, err
	}
	r.members, r.nonce = members, (&proposal{registrar: deriveRegistrar(payer, p.ID, in.roll), draft: p.ID}).nonce()
	r.registrar = organising.DeriveRegistrar(payer, r.nonce[:])
	r.earlier, err = d.findEarlierLaunch(ctx, c, p, payer, r.registrar)
	return r, err
}

func (d *Desk) launchRoll(ctx context.Context, c *client.Client, payer ed25519.PrivateKey, p *Poll) error {
	proposed, err := d.proposeRoll(ctx, c, payer, p)
	if err != nil {
		return err
	}
	write, _, err := RollToMake(proposed.registrar, proposed.members)
	if err != nil {
		return err
	}
	begin := func(tx *store.Tables, now *Poll) error {
		now.Plan, now.Reading, now.Registrar, now.Notice = p.Plan, p.Reading, proposed.registrar.Seed(), ""
		if now.Number = proposed.earlier; now.Number != 0 {
			now.Notice = rollMadeBefore
		}
		return enrolFirst(tx, now, proposed.registrar, proposed.members, write.ListDigest)
	}
	if proposed.earlier != 0 {
		return d.db.ChangeIn(Draft, p.ID, begin)
	}
	return d.payForLaunch(ctx, p, begin, func() ([]byte, error) { return organising.New(c).SignRoll(ctx, payer, write, proposed.nonce) })
}

const rollMadeBefore = "This roll was made already, before a restore or by another copy of this console, and nothing more was paid. Its members have the same links."
