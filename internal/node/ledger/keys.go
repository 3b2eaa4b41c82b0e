package ledger

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The files in a replica's keys folder. Every replica has the same log key and
// beacon key, so that all give the same receipts and the same committees.
const (
	identityFile  = "identity.key"
	logKeyFile    = "log.key"
	beaconKeyFile = "beacon.key"
)

type secrets struct {
	identity ed25519.PrivateKey
	log      note.Signer
	beacon   *beacon.Key
}

// loadSecrets reads a keys folder, and checks it against the genesis.
func loadSecrets(dir string, g *genesis.Genesis) (secrets, error) {
	var keys [3]ed25519.PrivateKey
	for i, name := range []string{identityFile, logKeyFile, beaconKeyFile} {
		var err error
		if keys[i], err = keyfile.Read(filepath.Join(dir, name)); err != nil {
			return secrets{}, fmt.Errorf("reading the replica's keys: %w", err)
		}
	}
	identity, logKey := keys[0], keys[1]
	beaconKey, err := beacon.NewKey(keys[2].Seed())
	if err != nil {
		return secrets{}, err
	}
	logVerifier, err := note.NewVerifier(g.LogKey)
	if err != nil {
		return secrets{}, fmt.Errorf("the genesis file's log key: %w", err)
	}

	foreign := func(name string) error {
		return fmt.Errorf("%s is not a key of this genesis file's network", filepath.Join(dir, name))
	}
	switch {
	case !isReplica(g, keyfile.Public(identity)):
		return secrets{}, foreign(identityFile)
	case !logVerifier.Verify(nil, ed25519.Sign(logKey, nil)):
		return secrets{}, foreign(logKeyFile)
	case !bytes.Equal(beaconKey.Public(), g.BeaconKey):
		return secrets{}, foreign(beaconKeyFile)
	}
	return secrets{identity: identity, log: logSigner{logVerifier, logKey}, beacon: beaconKey}, nil
}

func isReplica(g *genesis.Genesis, identity ed25519.PublicKey) bool {
	return slices.ContainsFunc(g.Replicas, func(r genesis.Replica) bool { return bytes.Equal(r.Key, identity) })
}

// logSigner lets the log key be kept in the same kind of file as every other.
type logSigner struct {
	note.Verifier // for its name and key hash
	key           ed25519.PrivateKey
}

func (s logSigner) Sign(message []byte) ([]byte, error) { return ed25519.Sign(s.key, message), nil }
