package keyfile_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAFlippedBitGivesAnotherIdentity(t *testing.T) {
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

func TestAKeyFileNeedsNoPublicKey(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	secret := fmt.Sprintf("QUORUMGLASS-SECRET-KEY-1-%x", key.Seed())
	for _, text := range []string{
		secret,
		"# public key: ask the treasurer\n" + secret,
		fmt.Sprintf("# ours\r\n# public key: %X\r\n%s\r\n", keyfile.Public(key), secret),
	} {
		path := filepath.Join(t.TempDir(), "key")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := keyfile.Read(path); err != nil || !got.Equal(key) {
			t.Errorf("%q was not read as its key: %v", text, err)
		}
	}
}
