package batchhash

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

func testSizes() []int {
	sizes := []int{843, 3692}
	for size := range 200 {
		sizes = append(sizes, size)
	}
	return sizes
}

func TestSumAgreesWithTheStandardLibrary(t *testing.T) {
	for _, size := range testSizes() {
		b := New(size)
		for count := range Lanes + 1 {
			want := make([]Digest, Lanes+1)
			for lane := range count {
				rand.Read(b.Message(lane))
				want[lane] = sha256.Sum256(b.Message(lane))
			}
			got := make([]Digest, Lanes+1)
			if b.Sum(got[:count]); !slices.Equal(got, want) {
				t.Fatalf("%d messages of %d bytes: got %x, want %x", count, size, got, want)
			}
		}
	}
}

func TestWipe(t *testing.T) {
	b := New(100)
	message := b.Message(Lanes - 1)
	rand.Read(message)
	if b.Wipe(); slices.Max(message) != 0 {
		t.Error("a message outlives Wipe")
	}
}

// BenchmarkSum times a full batch of nonces, of Merkle nodes, and of a share's columns.
func BenchmarkSum(b *testing.B) {
	for _, size := range []int{37, 65, 843} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			batch, digests := New(size), make([]Digest, Lanes)
			for b.Loop() {
				batch.Sum(digests)
			}
		})
	}
}
