package home

import (
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// OpenBook is how every use of a replica's folders begins, since any may be the first after they were restored.
//
// The offline copy of a keys folder is made before its era has a record. So this enters the handovers that the genesis
// file has, which take nothing away. A loss may take the database, and is left to the running node.
func (h Home) OpenBook(g *genesis.Genesis, identity ed25519.PublicKey) (*eras.Book, error) {
	folders := h.Marks()
	if err := folders.Check(); err != nil {
		return nil, err
	}
	book, err := eras.Open(g, h.keys)
	if err != nil {
		return nil, err
	}
	head, err := floor.Read(h.keys)
	if err != nil {
		return book, nil // the caller reads it too, and knows what to make of damage
	}
	loss := book.Pending().GetEra().GetCharter()
	passage, err := h.filedHandover(g, book, identity)
	if err != nil {
		return nil, err
	}
	// With no data beside it, a floor from before its era's first leaf is the offline copy's own.
	early := (passage != nil && uint64(head.N) < passage.To.FirstLeaf()) || (loss != nil && uint64(head.N) <= loss.LogSize)
	if early && !folders.HasData() {
		err = folders.Mark()
	}
	if passage == nil || err != nil {
		return book, err
	}
	passage.Key = identity
	if err := book.Enter(passage); err != nil {
		return nil, err
	}
	return eras.Open(g, h.keys)
}

// filedHandover returns the way to the last of the genesis file's eras that only handovers lead to, or nil.
func (h Home) filedHandover(g *genesis.Genesis, book *eras.Book, identity ed25519.PublicKey) (*eras.Passage, error) {
	filed := book.Filed()
	if len(filed) == 0 {
		return nil, nil
	}
	var agreed []*api.LogProof
	suits := book.Keeps
	if book.Own().Roster().Seat(identity) < 0 {
		change, err := h.Agreed(g)
		if IsUnread(err) {
			return nil, err
		} else if err != nil {
			return nil, nil // it is no newcomer
		}
		agreed = change.Records
		suits = func(p *eras.Passage) bool {
			return p.To.Network.Roster().Seat(identity) >= 0 && p.LossMs < change.To.Charter().GetTimeMs()
		}
	}
	for ; len(filed) > 0; filed = filed[:len(filed)-1] {
		if passage, err := book.TakeAfter(agreed, filed); passage == nil || suits(passage) {
			return passage, err
		}
	}
	return nil, nil
}
