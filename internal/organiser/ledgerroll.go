package organiser

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"database/sql"
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// In a poll of version 3 a member keeps one voter number, and a new link only raises its generation. So whatever is lost or
// restored, no replacement can make a member count twice. What is left is to keep one address from getting two numbers.
// Each change names the revision that it follows, so no two copies of the store can both make theirs. It also leaves a keyed
// digest of the list, by which a copy that has missed changes can tell whether it still knows who everybody is.

// A LedgerRoll is a roll of version 3 as the log was last seen to have it.
type LedgerRoll struct {
	Revision    uint64            `json:"revision"`
	Size        uint32            `json:"size"`
	Digest      []byte            `json:"digest,omitempty"`
	Generations map[uint32]uint32 `json:"generations,omitempty"`
	// Told has, by voter number, the generation of whose link the organiser has said where it went.
	Told map[uint32]uint32 `json:"told,omitempty"`
	// Vouched is a digest that this store wrote, or of whose list the organiser has named all whom it lacked.
	Vouched []byte `json:"vouched,omitempty"`
}

func (p *Poll) keepsNumbers() bool { return p.job.Spec().GetVersion() != 0 }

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
	if err != nil || !bytes.Equal(p.digestOf(registrar, holders), p.Ledger.Digest) {
		return err
	}
	for _, v := range holders {
		generation := p.Ledger.Generations[v.Serial]
		if generation <= v.Generation || generation == organising.Withdrawn || p.Issuing.replaces(v.Serial) {
			continue
		}
		if _, err := tx.Exec("UPDATE members SET generation = ? WHERE roll = ? AND id = ?", generation, p.rollID, v.ID); err != nil {
			return err
		}
	}
	return nil
}

// digestOf covers who has which number, and no generation. It is keyed, so that nobody can test a guess at the list.
func (r *Roll) digestOf(registrar ed25519.PrivateKey, holders []Voter) []byte {
	mac := hmac.New(sha256.New, registrar.Seed())
	fmt.Fprintln(mac, "quorumglass/v3/list")
	for _, v := range slices.SortedFunc(slices.Values(holders), func(a, b Voter) int { return cmp.Compare(a.Serial, b.Serial) }) {
		fmt.Fprintf(mac, "%d %q %d %q\n", v.Serial, v.Key(), v.Weight, v.Group)
	}
	for _, v := range r.Recalled {
		fmt.Fprintf(mac, "%q\n", v.Key())
	}
	fmt.Fprintf(mac, "%q\n", r.Reached)
	return mac.Sum(nil)
}

// missedGenerations is [census.untold] in version 3.
func (c census) missedGenerations() (all []Untold) {
	holders := map[uint32]Voter{}
	for _, v := range c.voters {
		if c.Ledger.Generations[v.Serial] > 0 {
			holders[v.Serial] = v
		}
	}
	for _, serial := range slices.Sorted(maps.Keys(c.Ledger.Generations)) {
		holder := holders[serial]
		if c.Ledger.Generations[serial] > max(holder.Generation, c.Ledger.Told[serial]) && !c.Issuing.replaces(serial) {
			all = append(all, Untold{serial, holder.Label()})
		}
	}
	return all
}

// hasOtherList finds what the roll's size and generations do not show: voters who were added to a
// poll that began with none, or a change that took the place of one that a reset had lost.
func (c census) hasOtherList() bool {
	l := c.Ledger
	if len(l.Digest) == 0 || bytes.Equal(l.Digest, l.Vouched) {
		return false
	}
	return !bytes.Equal(l.Digest, c.digestOf(c.registrar, c.voters))
}

// vouch takes the organiser's word for the ledger's list, once no question about it is left.
func (c census) vouch() {
	if c.unlisted() == 0 && c.checkTold() == nil {
		c.Ledger.Vouched = c.Ledger.Digest
	}
}

// note applies a change which the log has shown, unless the roll has been read since.
func (l *LedgerRoll) note(change *Change, raised []*api.Generation) {
	if change.Own {
		l.Vouched = change.Digest
	}
	if l.Revision != change.Follows {
		return
	}
	l.Revision, l.Size, l.Digest = l.Revision+1, max(l.Size, change.Size), change.Digest
	for _, g := range raised {
		l.Generations = withEntry(l.Generations, g.Serial, g.Generation)
	}
}

func withEntry(generations map[uint32]uint32, serial, generation uint32) map[uint32]uint32 {
	if generations == nil {
		generations = map[uint32]uint32{}
	}
	generations[serial] = generation
	return generations
}
