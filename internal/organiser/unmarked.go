package organiser

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Version 3.0 ended a leaver's link just as it replaced one, so the ledger counts them among a poll's voters. They are
// marked before the roll's next poll. That changes no member, so nothing is stored first: the store takes up what the log shows.

// unmarkedLeavers returns them with the generations that would mark them.
func unmarkedLeavers(tx *store.Tables, p *Poll) ([]Member, error) {
	if p.Standing == nil || len(p.Ledger.Generations) == 0 {
		return nil, nil
	}
	gone, err := tx.Members.List(p, store.Leavers)
	gone = slices.DeleteFunc(gone, func(v Member) bool { return records.IsVacant(p.Ledger.Generations[v.Serial]) })
	for i, v := range gone {
		gone[i].Generation = records.NextGeneration(p.Ledger.Generations[v.Serial], true)
	}
	return gone, err
}

// PriceOfMarks is what [Desk.MarkLeavers] will cost.
func (d *Desk) PriceOfMarks(ctx context.Context, id string) (uint64, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return 0, err
	}
	gone, err := unmarkedLeavers(d.db.Tables, p)
	if err != nil || len(gone) == 0 {
		return 0, err
	}
	c, err := d.connect()
	if err != nil {
		return 0, err
	}
	settings, err := c.Settings(ctx)
	return price.Generations(settings.Settings, uint32(len(gone)), 0), err
}

// MarkLeavers is given a revision at which the store's list was found to be the ledger's. It returns the one for the new poll.
func (d *Desk) MarkLeavers(ctx context.Context, front string, revision uint64) (uint64, error) {
	p, err := d.db.Polls.Get(front)
	if err != nil || p.Ledger.Revision != revision { // the ledger will refuse that poll as stale
		return revision, err
	}
	gone, err := unmarkedLeavers(d.db.Tables, p)
	if err != nil {
		return 0, err
	}
	for some := range slices.Chunk(gone, records.MaxGenerations) {
		change := &rollchange.Change{Follows: revision, Size: p.Ledger.Size, Digest: p.Ledger.Digest}
		if err := d.changeRoll(ctx, p, change, rollchange.Raised(some), func() error { return nil }); err != nil {
			return 0, err
		}
		err := d.db.Change(front, func(tx *store.Tables, p *Poll) error {
			p.NoteInHistory(change.Follows)
			p.Ledger.Note(change, rollchange.Raised(some))
			return tx.Members.Put(p, some)
		})
		if err != nil {
			return 0, err
		}
		revision++
	}
	return revision, nil
}
