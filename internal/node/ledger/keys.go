package ledger

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The secrets in a replica's keys folder.
const (
	identityFile  = "identity.key"
	beaconKeyFile = "beacon.key"
)

type secrets struct {
	identity ed25519.PrivateKey
	beacon   *beacon.Key
}

// loadSecrets reads a keys folder, and checks it against the genesis.
func loadSecrets(dir string, g *genesis.Genesis) (secrets, error) {
	var keys [2]ed25519.PrivateKey
	for i, name := range []string{identityFile, beaconKeyFile} {
		var err error
		if keys[i], err = keyfile.Read(filepath.Join(dir, name)); err != nil {
			return secrets{}, fmt.Errorf("reading the replica's keys: %w", err)
		}
	}
	beaconKey, err := beacon.NewKey(keys[1].Seed())
	if err != nil {
		return secrets{}, err
	}

	foreign := func(name string) error {
		return fmt.Errorf("%s is not a key of this genesis file's network", filepath.Join(dir, name))
	}
	switch {
	case !isReplica(g, keyfile.Public(keys[0])):
		return secrets{}, foreign(identityFile)
	case !bytes.Equal(beaconKey.Public(), g.BeaconKey):
		return secrets{}, foreign(beaconKeyFile)
	}
	return secrets{identity: keys[0], beacon: beaconKey}, nil
}

func isReplica(g *genesis.Genesis, identity ed25519.PublicKey) bool {
	return slices.ContainsFunc(g.Replicas, func(r genesis.Replica) bool { return bytes.Equal(r.Key, identity) })
}
