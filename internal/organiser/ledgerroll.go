package organiser

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func rollNumber(p *Poll) uint64 {
	if p.Standing != nil && !p.IsRoll {
		return p.Standing.Number
	}
	return p.Number
}

// readLedgerRoll also takes up the new links that another copy has made, if it can.
func (d *Desk) readLedgerRoll(ctx context.Context, c *client.Client, p *Poll) error {
	proved, err := organising.New(c).GetRoll(ctx, rollNumber(p))
	if err != nil {
		return err
	}
	return d.db.Change(p.ID, func(tx *store.Tables, p *Poll) error {
		l := &p.Ledger
		if p.Standing != nil && proved.Revision < l.Revision { // from a gateway that is behind, since a reset ends such a roll
			return nil
		}
		if p.Standing != nil && proved.Revision > l.Revision && !p.IsBeingAmended() {
			if isCurrent, err := hasLedgersMembers(tx, p, d.registrar(p)); err != nil {
				return err
			} else if isCurrent {
				p.NoteFallingBehind()
			}
		}
		if p.Standing != nil && p.Standing.HistoryFrom != nil { // one that version 4.0 kept reaches to the last revision that it read
			p.SetHistorySpan(p.HistorySpan())
		}
		l.Revision, l.Size, l.Digest, l.Generations = proved.Revision, proved.Size, proved.ListDigest, proved.Generations
		if p.Standing != nil {
			p.Standing.ProxiesEndMs = proved.ProxiesEndMs
		}
		return cmp.Or(tx.History.DateLeavers(p, proved), takeUpLinks(tx, p, d.registrar(p)))
	})
}

// takeUpLinks gives members the ledger's generations, but only if its list is this
// store's. Otherwise a new link could go to the very address that it was taken from.
func takeUpLinks(tx *store.Tables, p *Poll, registrar ed25519.PrivateKey) error {
	if p.Standing != nil {
		return takeUpStandingLinks(tx, p, registrar)
	}
	if len(p.Ledger.Generations) == 0 {
		return nil
	}
	holders, err := tx.Members.List(p, store.Everyone)
	if err != nil || !bytes.Equal(p.DigestOf(registrar, holders), p.Ledger.Digest) {
		return err
	}
	for _, v := range holders {
		generation := p.Ledger.Generations[v.Serial]
		if generation <= v.Generation || generation == organising.Withdrawn || p.Issuing.IsReplacing(v.Serial) {
			continue
		}
		v.Generation = generation
		if err := tx.Members.Correct(p, v); err != nil {
			return err
		}
	}
	return nil
}
