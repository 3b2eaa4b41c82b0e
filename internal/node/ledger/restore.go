package ledger

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/restored"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// openBook is how every use of a replica's folders begins, since any may be the first after they were restored.
//
// The offline copy of a keys folder is made before its era has a record. So this enters the handovers that the genesis
// file has, which take nothing away. A loss may take the database, and is left to the running node.
func openBook(g *genesis.Genesis, folders restored.Folders, identity ed25519.PublicKey) (*eras.Book, error) {
	if err := folders.Check(); err != nil {
		return nil, err
	}
	book, err := eras.Open(g, folders.Keys)
	if err != nil {
		return nil, err
	}
	head, err := floor.Read(folders.Keys)
	if err != nil {
		return book, nil // the caller reads it too, and knows what to make of damage
	}
	loss := book.Pending().GetEra().GetCharter()
	passage, err := filedHandover(g, book, folders.Keys, identity)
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
	return eras.Open(g, folders.Keys)
}

// filedHandover returns the way to the last of the genesis file's eras that only handovers lead to, or nil.
func filedHandover(g *genesis.Genesis, book *eras.Book, keysDir string, identity ed25519.PublicKey) (*eras.Passage, error) {
	filed := book.Filed()
	if len(filed) == 0 {
		return nil, nil
	}
	var agreed []*api.LogProof
	suits := book.Keeps
	if book.Own().Roster().Seat(identity) < 0 {
		change, err := readAgreed(g, keysDir)
		if isUnread(err) {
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

var errRestored = errors.New("its folders were restored from a copy, and it has yet to sign the latest log")

// whole is healthy, and also waits until the replica no longer counts as a lost disk.
func (n *node) whole() error {
	err := n.healthy()
	if err == nil && n.restored.Load() {
		return errRestored
	}
	return err
}

func (n *node) noteOpening() {
	if err := n.folders.NoteOpening(); err != nil {
		n.log.Warn("cannot note that the copied folders have caught up", "error", err)
	}
}

// settle notes which files are the originals, and takes the mark off restored folders once they have caught up.
func (n *node) settle(ctx context.Context) {
	if n.restored.Load() {
		n.log.Warn("the folders were restored from a copy, so this replica counts as a lost disk until it has caught up",
			"mark", filepath.Join(n.folders.Keys, restored.MarkName))
	}
	err := n.folders.Note()
	await := func(done func() bool) bool {
		for !done() {
			if sleep.For(ctx, handoverPoll) != nil {
				return false
			}
		}
		return true
	}
	if await(func() bool { return n.healthy() == nil }) {
		err = errors.Join(n.panel.NoteServing(), n.folders.Note()) // a blank folder had nothing to note
		size := n.state.Summary().Head.GetSize()
		signed := func() bool {
			head, _ := floor.Read(n.folders.Keys)
			return uint64(head.N) >= size
		}
		if await(signed) {
			err = errors.Join(err, n.folders.Settle())
			n.restored.Store(false)
		}
	}
	if err != nil {
		n.log.Warn("cannot note whether the folders are copies, or that they have served", "error", err)
	}
}

// openAfresh does as the runbook does with a replica that has gone astray. That is safe after
// [replica.ErrMisapplied], since Q replicas had left version 2, and so could not sign its log too.
func openAfresh(life context.Context, cfg Config, why error) (*node, error) {
	_, settings, err := cfg.offline()
	if err := cmp.Or(err, cfg.folders().Mark()); err != nil {
		return nil, err
	}
	settings.Logger.Warn("setting the database and the floor aside, and copying from the others", "why", why)
	if err := floor.Replace(cfg.KeysDir, floor.Contents{}); err != nil {
		return nil, err
	}
	if err := replica.SetAside(settings); err != nil { // last, since it takes the evidence away
		return nil, err
	}
	return open(life, cfg)
}

// offline returns what it takes to work on the data folder before the replica runs.
func (cfg Config) offline() (*eras.Book, replica.Config, error) {
	identity, keyErr := keyfile.Read(filepath.Join(cfg.KeysDir, identityFile))
	book, err := eras.Open(cfg.Genesis, cfg.KeysDir)
	if err := cmp.Or(keyErr, err); err != nil {
		return nil, replica.Config{}, err
	}
	settings := replicaConfig(book.Own(), cfg.DataDir, identity)
	settings.Logger = cmp.Or(cfg.Log, slog.Default())
	return book, settings, nil
}
