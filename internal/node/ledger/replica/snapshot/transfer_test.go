package snapshot

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

func TestASnapshotThatIsTooOldOrCutShortIsRefused(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	cfg := Config{Disk: store.NewDisk(vfs.NewMem()), Dir: "/", Era: Era{Members: []ed25519.PublicKey{public}, Signers: 1}, Key: key}
	shelf, body := Open(cfg, 0, 0), []byte("the state after entry 5")
	whole := append(cfg.sign(Claim{Index: 5, Size: uint64(len(body)), Digest: sha256.Sum256(body)}).encode(), body...)

	if _, err := shelf.Receive(bytes.NewReader(whole), 6, Part{}); err == nil {
		t.Error("a snapshot of entry 5 was taken where 6 was needed")
	}
	for cut := range whole {
		if _, err := shelf.Receive(bytes.NewReader(whole[:cut]), 5, Part{}); err == nil {
			t.Errorf("%d bytes of %d were taken", cut, len(whole))
		}
	}
	file, err := shelf.Receive(bytes.NewReader(whole), 5, Part{})
	if err != nil {
		t.Fatal(err)
	}
	shelf.Reject(file)
}

func TestATransferGoesOnAfterARestartAndAFalsePartIsDropped(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	cfg := Config{Disk: store.NewDisk(vfs.NewMem()), Dir: "/", Era: Era{Members: []ed25519.PublicKey{public}, Signers: 1}, Key: key}
	body := []byte("the state after entry 5")
	proof := cfg.sign(Claim{Index: 5, Size: uint64(len(body)), Digest: sha256.Sum256(body)}).encode()
	receive := func(some []byte) error {
		shelf := Open(cfg, 0, 0)
		file, err := shelf.Receive(bytes.NewReader(slices.Concat(proof, some)), 5, shelf.Part())
		if err == nil {
			shelf.Postpone(file)
		}
		return err
	}
	receive([]byte("a lie"))
	if err := receive(body[5:]); !errors.Is(err, ErrUnproved) || Open(cfg, 0, 0).Part().Size != 0 {
		t.Fatalf("after a false part: %v", err)
	}
	receive(body[:5])
	receive(body[5:9])
	if err := errors.Join(receive(body[9:]), receive(nil)); err != nil {
		t.Errorf("after true parts: %v", err)
	}
}
