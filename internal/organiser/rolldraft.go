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
	"github.com/quorumglass/quorumglass/internal/protocol/records"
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

// launchRoll gives the roll a new key each time. A draft that is launched again from a backup then makes a second roll, which shares no link with the first.
func (d *Desk) launchRoll(ctx context.Context, c *client.Client, payer ed25519.PrivateKey, p *Poll) error {
	_, members, err := firstMembers(d.db.Tables, p)
	if err != nil {
		return err
	}
	nonce := records.NewNonce()
	registrar := organising.DeriveRegistrar(payer, nonce[:])
	write, _, err := RollToMake(registrar, members)
	if err != nil {
		return err
	}
	begin := func(tx *store.Tables, now *Poll) error {
		now.Plan, now.Reading, now.Registrar, now.Notice = p.Plan, p.Reading, registrar.Seed(), ""
		return enrolFirst(tx, now, registrar, members, write.ListDigest)
	}
	return d.payForLaunch(ctx, p, begin, func() ([]byte, error) { return organising.New(c).SignRoll(ctx, payer, write, nonce) })
}
