package keyring

import (
	"math/rand/v2"
	"testing"
)

// locatorByBits is how version 3.1 made the value that its files have.
func locatorByBits(data []byte) uint64 {
	sum := uint64(1 << 63)
	for bit := range 8 * uint64(len(data)) {
		sum ^= bit * uint64(data[bit/8]>>(bit%8)&1)
	}
	return sum
}

func TestTheLocatorIsTheOneThatVersion31Stored(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := 0; size < 100_000; size += 1 + size/8 {
		data := make([]byte, size)
		random.Read(data)
		if got, want := locator(data), locatorByBits(data); got != want {
			t.Fatalf("%d bytes give %x, want %x", size, got, want)
		}
	}
}

func BenchmarkLocator(b *testing.B) {
	data := make([]byte, 30<<10)
	for name, locate := range map[string]func([]byte) uint64{"bytes": locator, "bits": locatorByBits} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				locate(data)
			}
		})
	}
}
