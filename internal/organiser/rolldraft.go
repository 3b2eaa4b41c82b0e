package organiser

import (
	"context"
	"crypto/ed25519"
	"database/sql"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const rollInvitation = `Dear {name},

This is your link for every vote of “{title}”. Keep it: whenever a vote is open, it appears there. Your answers are encrypted on your own device, and ` + onlyTotals + `.

{link}

This link is yours alone. Whoever has it can vote in your place, so do not forward this message.

If that link does not open, try this one:
{second_link}

Questions? {contact}
`

func newRoll(id string, written plan.Poll) *Poll {
	p := newPoll(written)
	p.ID, p.IsRoll, p.Standing = id, true, &rollchange.Standing{Front: id}
	p.Wording.Invitation = Text{"Your voting link: {title}", rollInvitation}
	return p
}

// NewRoll returns the id of a standing roll's draft. It is named, given its members, reviewed and launched as a poll's is.
func (d *Desk) NewRoll(written plan.Poll) (string, error) {
	p := newRoll(newID(), written)
	return p.ID, d.transact(func(tx *sql.Tx) error { return putPoll(tx, p) })
}

// firstMembers refuses a roll's draft that is not ready.
func firstMembers(s source, p *Poll) (*Import, *roll.List, error) {
	if strings.TrimSpace(p.Plan.Title) == "" {
		return nil, nil, Problem("The roll has no name yet.")
	}
	in, err := settledRoll(s, p)
	if err != nil {
		return nil, nil, err
	}
	members, err := roll.NewList(roll.Whole(in.roll, in.Form), roll.Decisions{GroupsAsWritten: true})
	return in, members, err
}

func (d *Desk) reviewRoll(ctx context.Context, c *client.Client, p *Poll) (*Review, error) {
	in, members, err := firstMembers(d.db, p)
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
	_, members, err := firstMembers(d.db, p)
	if err != nil {
		return err
	}
	nonce := records.NewNonce()
	registrar := organising.DeriveRegistrar(payer, nonce[:])
	write, _, err := RollToMake(registrar, members)
	if err != nil {
		return err
	}
	request, err := organising.New(c).SignRoll(ctx, payer, write, nonce)
	if err != nil {
		return err
	}
	err = d.changeIn(Draft, p.ID, func(tx *sql.Tx, now *Poll) error {
		now.Plan, now.Reading, now.Request, now.Registrar, now.Notice = p.Plan, p.Reading, request, registrar.Seed(), ""
		return now.enrolFirst(tx, registrar, members, write.ListDigest)
	})
	if err != nil {
		return err
	}
	return d.settleLaunch(ctx, p.ID)
}
