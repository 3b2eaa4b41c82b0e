package organiser

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"database/sql"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

func (p *Poll) keepsNumbers() bool { return rollchange.KeepsNumbers(p.job) }

func (p *Poll) rollNumber() uint64 {
	if p.Standing != nil && !p.IsRoll {
		return p.Standing.Number
	}
	return p.Number
}

// readLedgerRoll also takes up the new links that another copy has made, if it can.
func (d *Desk) readLedgerRoll(ctx context.Context, c *client.Client, p *Poll) error {
	proved, err := organising.New(c).GetRoll(ctx, p.rollNumber())
	if err != nil {
		return err
	}
	return d.change(p.ID, func(tx *sql.Tx, p *Poll) error {
		l := &p.Ledger
		if p.Standing != nil && proved.Revision < l.Revision { // from a gateway that is behind, since a reset ends such a roll
			return nil
		}
		l.Revision, l.Size, l.Digest, l.Generations = proved.Revision, proved.Size, proved.ListDigest, proved.Generations
		return cmp.Or(p.dateLeavers(tx, proved), p.takeUpLinks(tx, d.registrar(p)))
	})
}

// takeUpLinks gives members the ledger's generations, but only if its list is this
// store's. Otherwise a new link could go to the very address that it was taken from.
func (p *Poll) takeUpLinks(tx *sql.Tx, registrar ed25519.PrivateKey) error {
	if p.Standing != nil {
		return p.takeUpStandingLinks(tx, registrar)
	}
	if len(p.Ledger.Generations) == 0 {
		return nil
	}
	holders, err := p.holders(tx, "")
	if err != nil || !bytes.Equal(p.DigestOf(registrar, holders), p.Ledger.Digest) {
		return err
	}
	for _, v := range holders {
		generation := p.Ledger.Generations[v.Serial]
		if generation <= v.Generation || generation == organising.Withdrawn || p.Issuing.IsReplacing(v.Serial) {
			continue
		}
		if _, err := tx.Exec("UPDATE members SET generation = ? WHERE roll = ? AND id = ?", generation, p.rollID, v.ID); err != nil {
			return err
		}
	}
	return nil
}
