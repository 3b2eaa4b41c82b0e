package bfv

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

func TestDigitsExpressExactlyTheirRange(t *testing.T) {
	for bound := int64(1); bound <= 400; bound++ {
		var values []int64
		for x := -bound; x <= bound; x++ {
			values = append(values, x)
		}
		testDigits(t, bound, values)
	}
	for _, bound := range []int64{3280, 3281, 24582, 131104, 3520791296, 1 << 48} {
		low := digitsWithin(bound).lowBound
		testDigits(t, bound, []int64{-bound, 1 - bound, -low - 1, -low, -1, 0, 1, low, low + 1, bound - 1, bound})
	}
}

func testDigits(t *testing.T, bound int64, values []int64) {
	t.Helper()
	r := newRing(Toy)
	defer r.Release()
	d := digitsWithin(bound)
	if want := referencePlaces(bound); !slices.Equal(d.places(), want) {
		t.Fatalf("bound %d: place values %v, want %v", bound, d.places(), want)
	}
	if !d.covers(values) || d.covers([]int64{0, bound + 1}) || d.covers([]int64{-bound - 1, 0}) {
		t.Fatalf("bound %d: covers is wrong", bound)
	}
	planes := make([]int8, d.count*len(values))
	d.split(planes, values)
	if slices.Min(planes) < -1 || slices.Max(planes) > 1 {
		t.Fatalf("bound %d: a digit is not a trit", bound)
	}
	for i, got := range d.join(r, planes) {
		if field.Centered(got) != values[i] {
			t.Fatalf("bound %d: %d came back as %d", bound, values[i], field.Centered(got))
		}
	}
	fill(planes, 1)
	if got := d.join(r, planes)[0]; got != uint64(bound) {
		t.Fatalf("bound %d: trits reach %d", bound, got)
	}
}
