package ledger

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Found makes a network with one replica at each address. It gives g its
// replicas and keys, and writes dir/genesis.json and, for each N from 1,
// dir/replica-N/keys and dir/replica-N/data. It overwrites nothing.
func Found(dir string, g *genesis.Genesis, addresses []string) error {
	genesisPath := filepath.Join(dir, "genesis.json")
	if _, err := os.Stat(genesisPath); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is in the way: a network is founded only once", genesisPath)
	}
	beaconKey := newKey()
	signer, err := beacon.NewKey(beaconKey.Seed())
	if err != nil {
		return err
	}
	g.BeaconKey = signer.Public()
	identities, keepers := make([]ed25519.PrivateKey, len(addresses)), make([]ed25519.PrivateKey, len(addresses))
	g.Replicas = make([]genesis.Replica, len(addresses))
	for i, address := range addresses {
		identities[i], keepers[i] = newKey(), newKey()
		g.Replicas[i] = genesis.Replica{Key: genesis.Hex(keyfile.Public(identities[i])), Keeper: genesis.Hex(keyfile.Public(keepers[i])), Address: address}
	}
	g.Signers = cmp.Or(g.Signers, genesis.Majority(len(addresses)))
	if err := g.Check(); err != nil {
		return fmt.Errorf("invalid genesis: %w", err)
	}
	if _, err := beacon.NewSource(g); err != nil {
		return err
	}

	for i, identity := range identities {
		keys := map[string]ed25519.PrivateKey{identityFile: identity, beaconKeyFile: beaconKey, "../keeper.key": keepers[i]}
		if err := foundReplica(filepath.Join(dir, fmt.Sprintf("replica-%d", i+1)), g, keys); err != nil {
			return err
		}
	}
	// Last, so that a folder with a genesis file is complete.
	return durable.CreateFile(genesisPath, g.Marshal(), 0o644)
}

func newKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

func foundReplica(dir string, g *genesis.Genesis, keys map[string]ed25519.PrivateKey) error {
	keysDir := filepath.Join(dir, "keys")
	if err := durable.MkdirAll(keysDir); err != nil {
		return err
	}
	for name, key := range keys {
		if err := keyfile.Write(filepath.Join(keysDir, name), key); err != nil {
			return err
		}
	}
	return replica.Found(replicaConfig(g, filepath.Join(dir, "data"), keys[identityFile]))
}

func replicaConfig(g *genesis.Genesis, dataDir string, identity ed25519.PrivateKey) replica.Config {
	cfg := replica.Config{Dir: dataDir, Network: g.ID(), Identity: keyfile.Public(identity)}
	for _, r := range g.Replicas {
		cfg.Members = append(cfg.Members, replica.Member{Identity: ed25519.PublicKey(r.Key), Address: r.Address})
	}
	return cfg
}
