package keyring

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// The file is sound, and for a while each read of it has two other bits flipped.
func TestAMisreadCondemnsAKey(t *testing.T) {
	ring := open(t.TempDir())
	made := must(ring.Generate(bfv.V2, 1, time.Now()))
	for lasts, want := range map[time.Duration]error{time.Nanosecond: nil, 5 * time.Second: nil, time.Hour: errUnsteady} {
		synctest.Test(t, func(t *testing.T) {
			began, reads := time.Now(), 0
			read := func(path string) ([]byte, error) {
				contents, err := os.ReadFile(path)
				if reads++; time.Since(began) < lasts {
					contents[len(epochMagic)+reads] ^= 3
				}
				return contents, err
			}
			key, err := load(read, made.path, ring.decodeKey)
			if !errors.Is(err, want) || (err == nil && key.Digest != made.Digest) {
				t.Errorf("after misreads for %v: got %v, want %v", lasts, err, want)
			}
		})
	}
}
