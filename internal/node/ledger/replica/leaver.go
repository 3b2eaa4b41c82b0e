package replica

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/blob"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// Blobs are those in the data folder of a replica that is no longer a member. They are safe for concurrent use.
type Blobs struct {
	disk  *store.Disk
	store *store.Store
	read  func(Hash) ([]byte, error)
	calls sync.RWMutex
}

// OpenBlobs locks the folder until [Blobs.Close].
func OpenBlobs(dir string, network [32]byte, identity ed25519.PublicKey, log *slog.Logger) (*Blobs, error) {
	b := &Blobs{disk: store.NewDisk(vfs.Default)}
	return b, b.disk.Do(func() (err error) {
		if b.store, _, err = store.Open(storeConfig(Config{Dir: dir, Network: network, Identity: identity, Logger: log}, b.disk, true)); err != nil {
			return err
		}
		b.read, err = blob.OpenReader(blob.Config{Disk: b.disk, Dir: b.disk.PathJoin(dir, blobsDir), DB: b.store.DB(), Check: b.store.Check})
		if err != nil {
			return errors.Join(err, b.store.Close())
		}
		return nil
	})
}

// Read returns one from the disk.
func (b *Blobs) Read(hash Hash) ([]byte, error) {
	if !b.calls.TryRLock() {
		return nil, ErrNotReady
	}
	defer b.calls.RUnlock()
	var data []byte
	if err := b.disk.Do(func() (err error) {
		data, err = b.read(hash)
		return err
	}); err != nil {
		return nil, err
	}
	return data, nil
}

// Close waits for the reads that are under way.
func (b *Blobs) Close() error {
	b.calls.Lock() // for good
	return b.disk.Do(b.store.Close)
}
