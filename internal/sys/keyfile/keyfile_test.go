package keyfile_test

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestBugAFlippedBitGivesAnotherIdentity(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	path, key := filepath.Join(t.TempDir(), "key"), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	if err := keyfile.Write(path, key); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	text[bytes.Index(text, []byte("00000000"))] ^= 1 // a digit of the seed
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := keyfile.Read(path); err == nil && !got.Equal(key) {
		t.Errorf("the key of %x was read as that of %x", keyfile.Public(key), keyfile.Public(got))
	}
}
