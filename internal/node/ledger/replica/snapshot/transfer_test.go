package snapshot

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

func TestASnapshotThatIsTooOldOrCutShortIsRefused(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	cfg := Config{Disk: store.NewDisk(vfs.NewMem()), Dir: "/", Members: []ed25519.PublicKey{public}, Signers: 1, Key: key}
	shelf, body := Open(cfg, 0, 0), []byte("the state after entry 5")
	whole := append(cfg.sign(Claim{Index: 5, Size: uint64(len(body)), Digest: sha256.Sum256(body)}).encode(), body...)

	if _, err := shelf.Receive(bytes.NewReader(whole), 6); err == nil {
		t.Error("a snapshot of entry 5 was taken where 6 was needed")
	}
	for cut := range whole {
		if _, err := shelf.Receive(bytes.NewReader(whole[:cut]), 5); err == nil {
			t.Errorf("%d bytes of %d were taken", cut, len(whole))
		}
	}
	file, err := shelf.Receive(bytes.NewReader(whole), 5)
	if err != nil {
		t.Fatal(err)
	}
	shelf.Reject(file)
}
