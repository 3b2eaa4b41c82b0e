package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

func TestAReadErrorWhileTheIndexIsMadeAgainCostsNoBlob(t *testing.T) {
	check := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	var ailing atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "blobs/") && ailing.Load() {
			return syscall.EIO
		}
		return nil
	}))
	cfg := Config{
		Disk: store.NewDisk(disk), Dir: "blobs", Check: check, Keeps: func(Hash) bool { return true },
		Now: time.Now, Applied: time.Now,
	}
	withNewIndex := func(use func(*files)) {
		var err error
		cfg.DB, err = pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		check(err)
		defer cfg.DB.Close()
		f, err := openFiles(cfg)
		check(err)
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		written := make(chan *group, maxUnsyncedGroups)
		running.Go(func() { f.writeGroups(ctx, written) })
		running.Go(func() { f.syncGroups(written) })
		use(f)
	}

	blob := bytes.Repeat([]byte{7}, 3*block)
	hash := sha256.Sum256(blob)
	withNewIndex(func(f *files) { check(f.save(t.Context(), hash, blob, undated)) })
	ailing.Store(true)
	withNewIndex(func(f *files) {
		f.sweep(t.Context(), cfg)
		ailing.Store(false)
		f.sweep(t.Context(), cfg)
		if got, err := f.read(hash); !bytes.Equal(got, blob) {
			t.Errorf("once the disk is well: %v", err)
		}
	})
}
