// Package keyfile keeps Ed25519 keys in small text files. Accounts, registrars,
// operators and ledger replicas all use the one format.
package keyfile

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"os"
	"strings"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

const (
	secretPrefix = "QUORUMGLASS-SECRET-KEY-1-"
	// publicPrefix begins a line that a file need not have.
	publicPrefix = "# public key: "
)

// Generate makes a key and writes it to path, which must not exist.
func Generate(path string) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return key, Write(path, key)
}

// Write stores key at path, which must not exist: a lost key cannot be replaced.
func Write(path string, key ed25519.PrivateKey) error {
	text := fmt.Sprintf("%s%x\n%s%x\n", publicPrefix, Public(key), secretPrefix, key.Seed())
	return durable.CreateFile(path, []byte(text), 0o600)
}

// Read loads the key at path. Any 32 bytes are a secret key, so only the public key
// beside it can show that it has been damaged or misread.
func Read(path string) (ed25519.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	digits, ok := field(string(text), secretPrefix)
	if !ok {
		return nil, fmt.Errorf("%s is not a key file: no line starts with %s", path, secretPrefix)
	}
	seed, err := hex.DecodeString(digits)
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s: the secret key is damaged", path)
	}
	key := ed25519.NewKeyFromSeed(seed)
	digits, _ = field(string(text), publicPrefix)
	if stated, err := ParsePublic(digits); err == nil && !stated.Equal(Public(key)) {
		return nil, fmt.Errorf("%s is damaged: its secret key is that of %x, and not of the public key that it names; restore it from a backup", path, Public(key))
	}
	return key, nil
}

// field returns the rest of the first line that starts with prefix.
func field(text, prefix string) (rest string, found bool) {
	for line := range strings.Lines(text) {
		if rest, ok := strings.CutPrefix(strings.TrimSpace(line), prefix); ok {
			return rest, true
		}
	}
	return "", false
}

// Public returns the public half of key.
func Public(key ed25519.PrivateKey) ed25519.PublicKey {
	return key.Public().(ed25519.PublicKey)
}

// ParsePublic reads a public key as it is shown to people: 64 hex digits.
func ParsePublic(text string) (ed25519.PublicKey, error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("%q is not a public key: want 64 hex digits", text)
	}
	return key, nil
}
