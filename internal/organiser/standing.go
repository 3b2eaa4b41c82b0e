package organiser

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A standing roll serves many polls with one link for each member. Its members are imported, listed and sent their links just
// as a poll's voters are. So it has a row among the polls too, which IsRoll: one that asks nothing, and never closes.

var never = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)

// RollRecord returns what stands for a standing roll wherever a poll's record is wanted. It has the network's present gateways.
func RollRecord(ctx context.Context, c *client.Client, made *api.VoterRoll) (*api.Job, error) {
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil, err
	}
	spec := &api.JobSpec{
		Version: records.Version, Roll: made.Id, Registrar: made.Registrar, ClosesMs: never.UnixMilli(),
		Breakdowns: made.Breakdowns, UsedBreakdowns: plan.Dividing(made.Breakdowns),
	}
	return &api.Job{Id: made.Id, Stage: api.Stage_STAGE_VOTING, Requested: &api.Requested{Spec: spec, Gateways: records.Gateways(settings.Gateways, nil)}}, nil
}

// refreshRoll is [Desk.Refresh] for a roll's own row.
func (d *Desk) refreshRoll(ctx context.Context, c *client.Client, p *Poll) error {
	c.Era(ctx) // a reset ends every standing roll; if this fails, the next refresh learns of it
	p, err := d.forgetLost(c, p)
	if err != nil || p.Stage() == Failed {
		return err
	}
	made, _, err := organising.New(c).StandingRollAsMade(ctx, p.Number)
	if err != nil {
		return err
	}
	record, err := RollRecord(ctx, c, made)
	if err == nil {
		err = d.noteRecord(p.ID, record)
	}
	if err == nil {
		err = d.readLedgerRoll(ctx, c, p)
	}
	if err == nil {
		d.refreshed.note(p.ID)
	}
	return err
}

// RollToMake returns the write for a standing roll of these members, and their crowds.
func RollToMake(registrar ed25519.PrivateKey, members *roll.List) (*api.MakeRoll, organising.Crowds, error) {
	h := rollchange.NewHeadcount(registrar, members.Groups)
	err := members.Each(func(place uint32, v roll.Voter) error {
		h.Add(Member{ID: place, Voter: v})
		return nil
	})
	return &api.MakeRoll{Registrar: keyfile.Public(registrar), Size: h.Numbers(), ListDigest: h.Digest(), Breakdowns: members.Groups}, h.Crowds(), err
}

// enrolFirst lists the members that a standing roll is made with, and refuses any others. Which numbers
// have voted is public, so they are shuffled, and by the registrar's key, so that a lost store can be made again.
func enrolFirst(tx *store.Tables, p *Poll, registrar ed25519.PrivateKey, members *roll.List, digest []byte) (err error) {
	serials := make([]uint32, members.Size)
	lots := rand.NewChaCha8(sha256.Sum256(append(registrar.Seed(), "quorumglass/v3/roll-order"...)))
	for i := range serials { // rand.Shuffle does not promise the same order in every version of Go
		j := lots.Uint64() % uint64(i+1)
		serials[i] = serials[j]
		serials[j] = uint32(i)
	}
	if err := tx.Members.ExpectMany(); err != nil {
		return err
	}
	h := rollchange.NewHeadcount(registrar, members.Groups)
	var readErr error
	err = tx.Members.Enrol(p, func(yield func(Member) bool) {
		readErr = members.Each(func(place uint32, v roll.Voter) error {
			member := Member{ID: place, Serial: serials[place], Voter: h.Spelt(v)}
			if h.Add(member); !yield(member) {
				return context.Canceled
			}
			return nil
		})
	})
	switch {
	case err != nil:
		return err
	case readErr == nil && !h.Matches(digest):
		return rollchange.Error{Obstacle: rollchange.OtherFirstRoll}
	}
	p.Standing.Decimals, p.Standing.Members = members.Decimals, h.Numbers()
	return readErr
}

// readStanding returns a poll with its standing roll, if it has one, as the ledger now has that.
func (d *Desk) readStanding(ctx context.Context, c *client.Client, id string) (*Poll, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil || p.Standing == nil || p.Standing.Number == 0 {
		return p, err
	}
	if err := d.readLedgerRoll(ctx, c, p); err != nil {
		return nil, err
	}
	return d.db.Polls.Get(id)
}

// electorate returns whom a new poll on a standing roll would be for, and refuses a store that cannot tell.
// Beside a [rollchange.Error] it still gives those whom the store has.
func (d *Desk) electorate(front string) (e plan.Electorate, err error) {
	err = d.db.Transact(func(tx *store.Tables) error {
		p, err := tx.Polls.Get(front)
		if err != nil {
			return err
		}
		h, err := countHeads(tx, p, d.registrar(p))
		if err != nil {
			return err
		}
		spec := p.Job.Spec()
		e.Roll = &api.VoterRoll{Id: p.Number, Registrar: spec.GetRegistrar(), Breakdowns: spec.GetBreakdowns(), Revision: p.Ledger.Revision, Size: p.Ledger.Size}
		e.Crowds, e.Decimals = h.Crowds(), p.Standing.Decimals
		switch {
		case p.Standing.Amendment.IsUnsettled():
			return rollchange.Error{Obstacle: rollchange.BeingAmended}
		case !h.Matches(p.Ledger.Digest):
			return rollchange.Error{Obstacle: rollchange.StaleRoll}
		}
		givers, err := tx.Members.List(p, store.Givers)
		if e.Proxies, e.ProxiesEndMs = len(givers), p.Standing.ProxiesEndMs; e.Proxies > 0 && isMeetingOver(p) {
			return rollchange.Error{Obstacle: rollchange.ProxiesLapsed}
		}
		return err
	})
	return e, err
}

// takeUpStandingLinks is [takeUpLinks] for a standing roll.
func takeUpStandingLinks(tx *store.Tables, p *Poll, registrar ed25519.PrivateKey) error {
	var behind []Member
	for serial, generation := range p.Ledger.Generations {
		holders, err := tx.Members.List(p, store.WithSerial(serial))
		if err != nil {
			return err
		}
		if len(holders) > 0 && holders[0].Generation < generation {
			behind = append(behind, holders[0])
		}
	}
	if len(behind) == 0 {
		return nil
	}
	if isCurrent, err := hasLedgersMembers(tx, p, registrar); err != nil || !isCurrent {
		return err
	}
	for i, v := range behind {
		behind[i].Generation = p.Ledger.Generations[v.Serial]
	}
	return tx.Members.Put(p, behind)
}

// hasLedgersMembers goes by a standing roll as it was last read.
func hasLedgersMembers(tx *store.Tables, p *Poll, registrar ed25519.PrivateKey) (bool, error) {
	front, err := tx.Polls.Get(p.Standing.Front)
	if err != nil {
		return false, err
	}
	h, err := countHeads(tx, front, registrar)
	return err == nil && h.Matches(p.Ledger.Digest), err
}

// countHeads is for a standing roll's own row.
func countHeads(tx *store.Tables, p *Poll, registrar ed25519.PrivateKey) (h *rollchange.Headcount, err error) {
	h = rollchange.NewHeadcount(registrar, p.Job.Spec().GetBreakdowns())
	for v := range tx.Members.Each(p, &err) {
		h.Add(v)
	}
	return h, err
}
