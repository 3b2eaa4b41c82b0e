package election

import (
	"context"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Draft is an election that is yet to be paid for.
type Draft struct {
	Title, Description string
	Requests           []Request
	// LeftOut says which groups no contest is for, of a column by which some are limited.
	LeftOut []string
	// Slips says so of those among them that look like blank or misspelt cells. No launch should begin while there are any.
	Slips []string
}

// A Request is that of one contest. Its Spec has its roll and any electorate, and is sized by its Voters.
type Request struct {
	Spec    *api.JobSpec
	Details *api.Details
	Voters  organising.Size
	// Crowds are the whole roll's, for a forecast of its groups. They may be nil.
	Crowds organising.Crowds
}

// bind gives every request the election's message.
func (d *Draft) bind(nonce []byte) (*Election, error) {
	if len(d.Requests) == 0 || len(d.Requests) > records.MaxContests {
		return nil, api.Refuse(api.Reason_REASON_INVALID_JOB, "an election has from 1 to %d contests, not %d", records.MaxContests, len(d.Requests))
	}
	var specs []*api.JobSpec
	for _, r := range d.Requests {
		if r.Spec.Paper != d.Requests[0].Spec.Paper { // or a member who voted online where they had to would lose their paper
			return nil, api.Refuse(api.Reason_REASON_INVALID_JOB, "a member votes online or on paper in the whole election, so all its contests take paper or none does")
		}
		specs = append(specs, r.Spec)
	}
	message := records.NewElection(d.Title, d.Description, specs)
	copy(message.Nonce, nonce)
	for place, r := range d.Requests {
		r.Details.Election, r.Details.Contest = message, uint32(place)
		if _, err := organising.Describe(r.Spec, r.Details); err != nil {
			return nil, fmt.Errorf("%q: %w", r.Spec.Title, err)
		}
	}
	return blank(message, specs[0]), nil
}

// Closes returns the first of the contests' closes. No launch goes on after that.
func (d *Draft) Closes() time.Time {
	first := d.Requests[0].Spec.ClosesMs
	for _, r := range d.Requests {
		first = min(first, r.Spec.ClosesMs)
	}
	return time.UnixMilli(first)
}

// Texts is [organising.Texts] for all its contests. It is empty of nil.
func (d *Draft) Texts() (texts []string) {
	if d == nil {
		return nil
	}
	for _, r := range d.Requests {
		texts = append(texts, organising.Texts(r.Spec, r.Details, &api.Election{Title: d.Title, Description: d.Description})...)
	}
	return texts
}

// Warnings name the contests that will fail even if all their present voters vote, and the groups that are left out. They have each [organising.Warnings] too.
func (d *Draft) Warnings() (warnings []string) {
	for _, r := range d.Requests {
		if r.Voters.Voters < r.Spec.MinBallots {
			warnings = append(warnings, fmt.Sprintf("%q is too small for its minimum: it needs %d ballots, and its voters number %d, so it will fail unless more join",
				r.Spec.Title, r.Spec.MinBallots, r.Voters.Voters))
		}
		warnings = append(warnings, organising.Warnings(r.Spec, r.Voters)...)
	}
	return append(warnings, d.LeftOut...)
}

// Quotes has one for each contest.
type Quotes []*organising.Quote

// Quote gives any refusal that a contest would get, before the first is paid for.
func (d *Draft) Quote(ctx context.Context, c *organising.Client) (Quotes, error) {
	e, err := d.bind(nil)
	if err != nil {
		return nil, err
	}
	quotes := make(Quotes, len(d.Requests))
	return quotes, Each(ctx, e.Contests, AtOnce, func(ctx context.Context, place int, _ Contest) (err error) {
		quotes[place], err = quote(ctx, c, d.Requests[place])
		return err
	})
}

// UnmadeRoll is the number of a roll that is yet to be made, in a draft that is only to be quoted.
const UnmadeRoll = math.MaxUint64

// quote asks about a poll with a roll of its own if need be, since the ledger prices none on a roll that it lacks.
// It takes off what such a poll prepays for changes, which leaves the charge right but for rounding.
func quote(ctx context.Context, c *organising.Client, r Request) (*organising.Quote, error) {
	if r.Spec.Roll != UnmadeRoll {
		return c.Quote(ctx, r.Spec)
	}
	alone := proto.CloneOf(r.Spec)
	alone.Roll, alone.RollSize, alone.Electorate = 0, r.Voters.Voters, nil
	q, err := c.Quote(ctx, alone)
	if err != nil {
		return nil, err
	}
	settings, err := c.Settings(ctx)
	prepaid := price.OfOwnRoll(settings.Settings, q.Spec, price.EndsBy(q.Spec)+c.Genesis().RetentionMs-time.Now().UnixMilli())
	q.Charge, q.LeastCharge = q.Charge-min(q.Charge, prepaid), q.LeastCharge-min(q.LeastCharge, prepaid)
	q.Spec.Electorate = r.Spec.Electorate
	return q, err
}

// Sum is as the network is now. Its charges rise as it fills, also by the election's own earlier contests.
func (quotes Quotes) Sum() (sum organising.Quote) {
	for _, q := range quotes {
		sum.Fee, sum.Charge, sum.LeastCharge = price.Add(sum.Fee, q.Fee), price.Add(sum.Charge, q.Charge), price.Add(sum.LeastCharge, q.LeastCharge)
	}
	return sum
}
