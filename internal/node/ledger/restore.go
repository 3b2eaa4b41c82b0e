package ledger

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/restored"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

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
	if err := cmp.Or(err, cfg.home().Marks().Mark()); err != nil {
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

// openAsRestored does as the runbook does with folders whose origin cannot be read, if the others are serving without
// this replica. Otherwise it fails: the error may pass, and marks at several replicas would keep the ledger closed.
func openAsRestored(ctx context.Context, cfg Config, unread error) (*unseated, error) {
	book, settings, err := cfg.offline()
	if err != nil || !cfg.othersServe(ctx, book.Own(), settings.Identity) {
		return nil, unread
	}
	settings.Logger.Warn("counting as a restored replica until it has caught up", "why", unread)
	if err := cfg.home().Marks().AssumeRestored(); err != nil {
		return nil, errors.Join(unread, err)
	}
	return openUnseated(cfg)
}

// othersServe reports whether a majority of the replicas says that it serves, without this one.
func (cfg Config) othersServe(ctx context.Context, g *genesis.Genesis, self ed25519.PublicKey) bool {
	ctx, cancel := context.WithTimeout(ctx, touchTimeout)
	defer cancel()
	seats := handover.Dial(transport.Dialer{Proxy: cfg.Proxy, Network: cfg.Network}, cfg.located(g.Replicas)...)
	defer seats.Close()
	var asking sync.WaitGroup
	var serving atomic.Int32
	for i, seat := range seats {
		if i != g.Roster().Seat(self) {
			asking.Go(func() {
				if status, _ := seat.Ledger.GetStatus(ctx, new(api.GetStatusRequest)); status.GetOpen() && status.GetLeader() != 0 {
					serving.Add(1)
				}
			})
		}
	}
	asking.Wait()
	return int(serving.Load()) >= genesis.Majority(len(seats))
}

// offline returns what it takes to work on the data folder before the replica runs.
func (cfg Config) offline() (*eras.Book, replica.Config, error) {
	identity, keyErr := cfg.home().Identity()
	book, err := eras.Open(cfg.Genesis, cfg.KeysDir)
	if err := cmp.Or(keyErr, err); err != nil {
		return nil, replica.Config{}, err
	}
	settings := cfg.home().ReplicaConfig(book.Own(), identity)
	settings.Logger = cmp.Or(cfg.Log, slog.Default())
	return book, settings, nil
}
