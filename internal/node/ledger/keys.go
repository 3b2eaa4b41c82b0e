package ledger

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

// The secrets in a replica's keys folder. No other machine has either.
const (
	identityFile  = "identity.key"
	beaconKeyFile = "beacon.key"

	sharePrefix = "QUORUMGLASS-BEACON-SHARE-1-"
)

type secrets struct {
	identity ed25519.PrivateKey
	beacon   *beacon.Share
}

// loadSecrets reads a keys folder, and checks it against the roster of g's era.
func loadSecrets(dir string, g *genesis.Genesis) (secrets, error) {
	identity, err := keyfile.Read(filepath.Join(dir, identityFile))
	if err != nil {
		return secrets{}, fmt.Errorf("reading the replica's keys: %w", err)
	}
	share, err := ReadBeaconShare(dir)
	if err != nil {
		return secrets{}, fmt.Errorf("reading the replica's keys: %w", err)
	}

	self := g.Roster().Seat(keyfile.Public(identity))
	switch {
	case self < 0:
		return secrets{}, errNoSeat(g, filepath.Join(dir, identityFile))
	case !bytes.Equal(share.Public(), g.Replicas[self].BeaconKey):
		return secrets{}, errNoSeat(g, filepath.Join(dir, beaconKeyFile))
	}
	return secrets{identity: identity, beacon: share}, nil
}

func errNoSeat(g *genesis.Genesis, path string) error {
	if g.Charter() != nil {
		return fmt.Errorf("%s is not the key of any replica in era %s", path, eras.Name(g.EraID()))
	}
	return fmt.Errorf("%s is not a key of this genesis file's network; if it came with a later era, copy %s from another replica", path, eras.RecordsName)
}

// ReadBeaconShare returns the share of the beacon's key that a keys folder holds.
func ReadBeaconShare(keysDir string) (*beacon.Share, error) {
	path := filepath.Join(keysDir, beaconKeyFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	digits, ok := strings.CutPrefix(strings.TrimSpace(string(text)), sharePrefix)
	secret, err := hex.DecodeString(digits)
	if !ok || err != nil {
		return nil, fmt.Errorf("%s is damaged, or is not a share of a beacon's key", path)
	}
	share, err := beacon.ParseShare(secret)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return share, nil
}

func writeBeaconShare(keysDir string, share *beacon.Share) error {
	return durable.WriteFile(filepath.Join(keysDir, beaconKeyFile), fmt.Appendf(nil, "%s%x\n", sharePrefix, share.Secret()), 0o600)
}

// lockPatience is how long a process that is ending has to let go of the keys folder.
const lockPatience = time.Second

// lockKeys keeps a second process away from the floor, whatever its data folder. It does
// without the lock if that cannot be made: a full disk must not keep a replica down.
func lockKeys(dir string) (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
	defer cancel()
	unlock, err = lockfile.Lock(ctx, filepath.Join(dir, floor.Name))
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return nil, fmt.Errorf("%s is in use (is a replica running with it?)", dir)
	case err != nil:
		return func() {}, nil
	}
	return unlock, nil
}
