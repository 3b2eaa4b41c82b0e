package compare

import (
	"math"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// blockSize is the least with which lattice reduction finds an LWE secret of n
// entries by the primal attack, when secret and noise have deviation sigma. It
// is the estimate of Alkim, Ducas, Pöppelmann and Schwabe (2016), section 6.3.
func blockSize(n, samples int, q, sigma float64) int {
	for block := 50; ; block++ {
		b := float64(block)
		logDelta := math.Log(math.Pow(math.Pi*b, 1/b)*b/(2*math.Pi*math.E)) / (2*b - 2)
		for m := 1; m <= samples; m++ {
			d := float64(n + m + 1)
			if math.Log(sigma*math.Sqrt(b)) <= (2*b-d-1)*logDelta+float64(m)/d*math.Log(q) {
				return block
			}
		}
	}
}

// TestQuantumEstimate gives the figures of docs/comparison.md. Kyber-512, whose
// authors publish a block size of 406, shows that the method is the usual one.
func TestQuantumEstimate(t *testing.T) {
	const n = 2048
	ours, kyber := blockSize(n, 4*n, field.Q, math.Sqrt(2.0/3)), blockSize(512, 768, 3329, math.Sqrt(1.5))
	for name, block := range map[string]int{"ours": ours, "Kyber-512": kyber} {
		t.Logf("%s: block size %d, %.1f bits classically and %.1f with a quantum computer", name, block, 0.292*float64(block), 0.265*float64(block))
	}
	if kyber < 403 || kyber > 409 {
		t.Errorf("Kyber-512 has a block size of %d", kyber)
	}
}
