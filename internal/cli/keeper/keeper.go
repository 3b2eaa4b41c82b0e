// Package keeper joins a keeper's two kinds of node, of which neither may import the other: the replica and the ballot box.
package keeper

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/restored"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const identityFile, erasFile = "identity.key", "eras.json"

// replicaEras lets a box read its replica's records, which only the replica writes.
type replicaEras struct{ erawatch.File }

func (replicaEras) Save([]byte) error { return nil }

// BoxDir returns the default folder of the box inside a replica. It is beside the
// replica's data folder, which keepers may delete or replace at any time.
func BoxDir(dataDir string) string {
	if absolute, err := filepath.Abs(dataDir); err == nil { // "." has no name to add to
		dataDir = absolute
	}
	return dataDir + "-box"
}

// Run is [ledger.Run] with a box inside, under the replica's key and at its port. The box needs only its Dir: it is
// given all that the two share. No fault of its own stops the replica.
func Run(ctx context.Context, replica ledger.Config, inner box.Config) error {
	b, err := newInnerBox(replica, inner)
	if err != nil {
		replica.Listener.Close()
		return err
	}

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	replica.Box, replica.BoxLevel, replica.BoxCopied = b, b.Ready, b.Copied
	running.Go(func() { _ = b.Run(ctx) }) // it logs its error, and goes on saying it to every caller
	return ledger.Run(ctx, replica)
}

func newInnerBox(replica ledger.Config, inner box.Config) (_ *box.Box, err error) {
	if inner.Identity, err = keyfile.Read(filepath.Join(replica.KeysDir, identityFile)); err != nil {
		return nil, fmt.Errorf("reading the replica's keys: %w", err)
	}
	inner.Genesis, inner.Proxy, inner.Network, inner.Log, inner.Metrics = replica.Genesis, replica.Proxy, replica.Network, replica.Log, replica.Metrics
	inner.Eras = replicaEras{erawatch.File(filepath.Join(replica.KeysDir, erasFile))}
	// Nothing in a box's folder says that it is old, but the replica's tell of a move or a restore.
	folders := restored.Folders{Keys: replica.KeysDir, Data: replica.DataDir}
	inner.MayBeOld = !folders.HasData() || folders.Marked() || folders.HasCopiedKeys()
	// The replica's settings go by the seats of its own era.
	known, err := erawatch.Open(erawatch.Config{Genesis: replica.Genesis, Storage: inner.Eras, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	known.Recall()
	inner.Genesis = known.Network().Eras().Published()
	seats := known.Present().Network.Replicas
	if inner.Ledgers = slices.Clone(replica.Ledgers); len(inner.Ledgers) != len(seats) {
		inner.Ledgers = make([]string, len(seats))
	}
	// Its own replica can tell it where the others have moved to.
	for i, listed := range seats {
		if bytes.Equal(listed.Key, keyfile.Public(inner.Identity)) {
			inner.Ledgers[i] = cmp.Or(replica.Advertise, inner.Ledgers[i])
		}
	}
	return box.New(inner)
}
