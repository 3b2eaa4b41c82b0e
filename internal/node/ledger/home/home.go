// Package home is a replica's two folders, as both the running replica and its keeper's commands use them.
// The keys folder has the secrets, the floor and the eras, and cannot be recovered from the others. The data folder can.
package home

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/restored"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// AgreedFile, in the keys folder, has the charter of the last handover in whose ceremony the replica took part.
const AgreedFile = "handover.json"

// A Home is one replica's folders. Neither need exist yet.
type Home struct{ keys, data string }

// At returns the home in two folders.
func At(keysDir, dataDir string) Home { return Home{keysDir, dataDir} }

// Marks tells whether the folders have been restored from a copy.
func (h Home) Marks() restored.Folders { return restored.Folders{Keys: h.keys, Data: h.data} }

// Path returns that of a file in the keys folder.
func (h Home) Path(name string) string { return filepath.Join(h.keys, name) }

// Has reports whether the keys folder has a file. One that cannot be looked at counts as there.
func (h Home) Has(name string) bool { return Exists(h.Path(name)) }

// Agreed returns the handover that the keeper has last joined.
func (h Home) Agreed(g *genesis.Genesis) (handover.Change, error) {
	paper, err := handover.Read(h.Path(AgreedFile))
	if err != nil {
		return handover.Change{}, err
	}
	return paper.Open(g)
}

// Stamp marks the data folder as one that has never promised anything.
func (h Home) Stamp(g *genesis.Genesis, identity ed25519.PrivateKey) error {
	if err := replica.Found(h.ReplicaConfig(g, identity)); err != nil && !errors.Is(err, replica.ErrAlreadyFounded) {
		return err
	}
	return h.Marks().NoteFounding()
}

// ReplicaConfig returns as much as it takes to open the data folder in g's era.
func (h Home) ReplicaConfig(g *genesis.Genesis, identity ed25519.PrivateKey) replica.Config {
	cfg := replica.Config{Dir: h.data, Network: g.ID(), Era: g.EraID(), Identity: keyfile.Public(identity), Signers: g.Signers}
	for _, r := range g.Replicas {
		cfg.Members = append(cfg.Members, replica.Member{Identity: ed25519.PublicKey(r.Key), Address: r.Address})
	}
	return cfg
}

// SignersOf says who may sign snapshots in g's era.
func SignersOf(g *genesis.Genesis) replica.Era {
	signers := replica.Era{ID: g.EraID(), Signers: g.Signers}
	for _, r := range g.Replicas {
		signers.Members = append(signers.Members, ed25519.PublicKey(r.Key))
	}
	return signers
}

// IsUnread reports whether an error says that a file, which may be there, could not be read. Bad contents are another matter.
func IsUnread(err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && !errors.Is(failed, fs.ErrNotExist)
}

// Exists is false only if a file is known not to be there.
func Exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
