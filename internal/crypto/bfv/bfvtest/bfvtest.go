// Package bfvtest holds what the tests of packages bfv and ballot share.
package bfvtest

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// Fuzz feeds a decoder a valid message with any stretch of it replaced, up to
// the whole. (Bytes made from nothing would rarely get past the length check.)
//
// The decoder returns the encoding of what it read; a verifier, for which no
// other message is known to be valid, returns the valid one. It must not panic,
// accept a second encoding, fail with an error other than the named ones, or
// allocate out of proportion to the message.
//
// Run it with -fuzzminimizetime 10x. Pooled memory makes coverage differ from
// call to call, and the fuzzer otherwise spends its time minimizing such inputs.
func Fuzz(f *testing.F, valid []byte, decode func([]byte) ([]byte, error), named ...error) {
	size := uint(len(valid))
	f.Add(size, uint(0), []byte{})
	f.Add(uint(0), size, []byte{})
	f.Add(size, uint(0), []byte{0})
	f.Add(size-1, uint(1), []byte{})
	f.Add(size-1, uint(1), []byte{0xff})
	f.Add(size/2, uint(14), bytes.Repeat([]byte{0xff}, 14))

	f.Fuzz(func(t *testing.T, from, length uint, patch []byte) {
		from %= size + 1
		data := slices.Concat(valid[:from], patch, valid[from+min(length, size-from):])

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		encoded, err := decode(data)
		runtime.ReadMemStats(&after)

		// The constant is for the fuzzing engine's own goroutines, and the
		// factor for working memory when the pool has none to lend.
		if got, limit := after.TotalAlloc-before.TotalAlloc, 1<<20+128*uint64(size); got > limit {
			t.Errorf("allocated %d bytes for a kind of message that has %d", got, size)
		}
		switch {
		case err == nil && !bytes.Equal(encoded, data):
			t.Error("accepted bytes that are not the value's encoding")
		case err != nil && bytes.Equal(data, valid):
			t.Errorf("refused the valid message: %v", err)
		case err != nil && !slices.ContainsFunc(named, func(name error) bool { return errors.Is(err, name) }):
			t.Errorf("unnamed error: %v", err)
		}
	})
}

// ReportNTTs reports a finished benchmark's time in a unit that varies less
// between machines: one Lattigo NTT of degree 2048, timed now.
func ReportNTTs(b *testing.B) {
	const degree, rounds, perRound = 2048, 200, 100
	r, err := ring.NewRing(degree, []uint64{field.Q})
	if err != nil {
		b.Fatal(err)
	}
	poly := r.NewPoly()
	field.Powers(poly.Coeffs[0], 3)
	times := make([]time.Duration, rounds)
	for i := range times {
		start := time.Now()
		for range perRound {
			r.NTT(poly, poly)
		}
		times[i] = time.Since(start)
	}
	// The fastest round is taken, so that a busy machine cannot flatter the result.
	ntt := float64(slices.Min(times)) / perRound
	b.ReportMetric(ntt, "ns/NTT")
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/ntt, "NTTs/op")
}
