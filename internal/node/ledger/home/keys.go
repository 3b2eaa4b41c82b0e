package home

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

// The secrets in a replica's keys folder. No other machine has either.
const (
	IdentityFile  = "identity.key"
	BeaconKeyFile = "beacon.key"

	sharePrefix = "QUORUMGLASS-BEACON-SHARE-1-"
)

// Secrets are a replica's in one era.
type Secrets struct {
	Identity ed25519.PrivateKey
	Beacon   *beacon.Share
}

// Identity reads the replica's key, which no era changes.
func (h Home) Identity() (ed25519.PrivateKey, error) {
	identity, err := keyfile.Read(h.Path(IdentityFile))
	if err != nil {
		return nil, fmt.Errorf("reading the replica's keys: %w", err)
	}
	return identity, nil
}

// Secrets reads the keys folder, and checks it against the roster of g's era.
func (h Home) Secrets(g *genesis.Genesis) (Secrets, error) {
	identity, err := h.Identity()
	if err != nil {
		return Secrets{}, err
	}
	self := g.Roster().Seat(keyfile.Public(identity))
	if self < 0 {
		return Secrets{}, h.NoSeat(g, IdentityFile)
	}
	shares, err := h.readBeaconShares()
	for _, share := range shares {
		if bytes.Equal(share.Public(), g.Replicas[self].BeaconKey) {
			return Secrets{Identity: identity, Beacon: share}, nil
		}
	}
	if err != nil {
		return Secrets{}, fmt.Errorf("reading the replica's keys: %w", err)
	}
	if g.Charter() != nil {
		return Secrets{}, fmt.Errorf("%s lacks the replica's share of the beacon in era %s; restore it from the latest offline copy", h.keys, eras.Name(g.EraID()))
	}
	return Secrets{}, h.NoSeat(g, BeaconKeyFile)
}

// NoSeat is the error for a key, in a file of the keys folder, that is not in g's roster.
func (h Home) NoSeat(g *genesis.Genesis, name string) error {
	path := h.Path(name)
	if g.Charter() != nil {
		return fmt.Errorf("%s is not the key of any replica in era %s", path, eras.Name(g.EraID()))
	}
	return fmt.Errorf("%s is not a key of this genesis file's network; if it came with a later era, copy %s from another replica", path, eras.RecordsName)
}

// readBeaconShares returns, by path, all that can be read. Each handover adds one, until the old are erased.
func (h Home) readBeaconShares() (_ map[string]*beacon.Share, faults error) {
	entries, err := os.ReadDir(h.keys)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, "beacon") && strings.HasSuffix(name, ".key") {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		names = []string{BeaconKeyFile} // for its error
	}
	shares := map[string]*beacon.Share{}
	for _, name := range names {
		path := h.Path(name)
		if share, err := readBeaconShare(path); IsUnread(err) {
			faults = errors.Join(err, faults) // first, where IsUnread finds it
		} else if err != nil {
			faults = errors.Join(faults, err)
		} else {
			shares[path] = share
		}
	}
	return shares, faults
}

func readBeaconShare(path string) (*beacon.Share, error) {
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

// WriteBeaconShare keeps a share under a name that begins with "beacon" and ends with ".key".
func (h Home) WriteBeaconShare(name string, share *beacon.Share) error {
	return durable.WriteFile(h.Path(name), fmt.Appendf(nil, "%s%x\n", sharePrefix, share.Secret()), 0o600)
}

// Erase removes secrets from the keys folder for good.
func (h Home) Erase(paths ...string) error {
	if err := durable.Sweep(h.keys); err != nil { // a kill may have left a second name of a secret
		return err
	}
	for _, path := range paths {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return durable.SyncDir(h.keys)
}

// ErasePast erases the secrets that served only before a chain's present era: old shares
// of the beacon, and a leaver's identity. It returns their paths. The replica may be running.
func (h Home) ErasePast(chain *era.Chain) (paths []string, _ error) {
	identityPath := h.Path(IdentityFile)
	shares, err := h.readBeaconShares()
	if IsUnread(err) { // it may be an old one. One that is damaged gives nothing away
		return nil, err
	}
	identity, err := keyfile.Read(identityPath)
	if !Exists(identityPath) && len(shares) == 0 {
		return nil, nil // a leaver has finished before
	} else if err != nil {
		return nil, err
	}
	present := chain.Present().Network
	var keep Secrets
	if present.Roster().Seat(keyfile.Public(identity)) >= 0 {
		if keep, err = h.Secrets(present); err != nil {
			return nil, err
		}
	}
	hadSeat := false
	for _, past := range chain.All() {
		seat := past.Network.Roster().Seat(keyfile.Public(identity))
		if seat < 0 || past.TimeMs() >= chain.Present().TimeMs() {
			continue
		}
		hadSeat = true
		for path, share := range shares {
			inUse := keep.Beacon != nil && bytes.Equal(share.Public(), keep.Beacon.Public()) // a loss may keep the beacon
			if !inUse && bytes.Equal(share.Public(), past.Network.Replicas[seat].BeaconKey) {
				paths = append(paths, path)
				delete(shares, path)
			}
		}
	}
	if hadSeat && keep.Identity == nil {
		paths = append(paths, identityPath)
	}
	return paths, h.Erase(paths...)
}

// lockPatience is how long a process that is ending has to let go of the keys folder.
const lockPatience = time.Second

// Lock keeps a second process away from the floor, whatever its data folder. It does
// without the lock if that cannot be made: a full disk must not keep a replica down.
func (h Home) Lock() (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
	defer cancel()
	unlock, err = lockfile.Lock(ctx, h.Path(floor.Name))
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return nil, fmt.Errorf("%s is in use (is a replica running with it?)", h.keys)
	case err != nil:
		return func() {}, nil
	}
	return unlock, nil
}
