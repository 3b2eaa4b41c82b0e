// Package keyring keeps an operator's epoch keys, and with each key the record
// of which total it has been used to decrypt for each job.
//
// A key and its record are one file, so that neither can be lost, copied or
// restored without the other. Once a key is erased it can answer nothing, and
// its record goes with it.
package keyring

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

const fileFormat = "epoch-%d.key"

// A Ring is the epoch keys in one folder. It is safe for concurrent use.
type Ring struct {
	dir     string
	profile bfv.Profile
	network [32]byte

	mu sync.Mutex
	// A damaged file has a nil entry: it is no key, but must still be erased.
	keys map[uint64]*Key
}

// Open reads the epoch keys in dir. It changes nothing.
func Open(dir string, profile bfv.Profile, network [32]byte) (*Ring, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	r := &Ring{dir: dir, profile: profile, network: network, keys: make(map[uint64]*Key)}
	for _, entry := range entries {
		var epoch uint64
		if _, err := fmt.Sscanf(entry.Name(), fileFormat, &epoch); err != nil || entry.Name() != filepath.Base(r.path(epoch)) {
			continue
		}
		if r.keys[epoch], err = r.load(epoch); err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		}
	}
	return r, nil
}

func (r *Ring) path(epoch uint64) string {
	return filepath.Join(r.dir, fmt.Sprintf(fileFormat, epoch))
}

// Epochs lists the epochs that have a file, sound or damaged, oldest first.
func (r *Ring) Epochs() []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.keys))
}

// Key returns an epoch's key, or nil if it is missing or damaged.
func (r *Ring) Key(epoch uint64) *Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keys[epoch]
}

// Generate makes the key of an epoch that has no file, and syncs it to disk.
func (r *Ring) Generate(epoch uint64, now time.Time) (*Key, error) {
	secret, err := bfv.GenerateOperatorSecret(r.profile, r.network)
	if err != nil {
		return nil, err
	}
	defer secret.Erase() // the key that is returned is read back from the file
	// No temporary file: a crash would leave the secret where nothing erases it.
	f, err := os.OpenFile(r.path(epoch), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	slot := header{r.network, secret.Public().Digest(), [bfv.SeedSize]byte(secret.Seed()), now.UnixMilli()}.encode()
	defer clear(slot)
	contents := slices.Concat(slot, make([]byte, extentSize-slotSize))
	defer clear(contents)
	_, err = f.Write(contents)
	var key *Key
	if err = errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(r.dir)); err == nil {
		key, err = r.load(epoch)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(r.path(epoch)))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys[epoch] = key
	return key, nil
}

// Erase overwrites an epoch's secret, on disk and in memory, and removes its
// file. Only the ledger can say when that is safe.
func (r *Ring) Erase(epoch uint64) error {
	if err := overwrite(r.path(epoch)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Remove(r.path(epoch)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.mu.Lock()
	if key := r.keys[epoch]; key != nil {
		key.Secret.Erase()
	}
	delete(r.keys, epoch)
	r.mu.Unlock()
	return durable.SyncDir(r.dir)
}

// overwrite clears the secret where it lies. A file system that copies on
// write, or a flash drive, may keep the old block all the same.
func overwrite(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(make([]byte, slotSize))
	return errors.Join(err, f.Sync(), f.Close())
}
