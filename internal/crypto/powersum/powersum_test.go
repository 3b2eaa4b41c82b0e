package powersum

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

func sumsOf(elements []uint64) []uint64 {
	sums := make([]uint64, len(elements))
	for _, x := range elements {
		for i := range sums {
			sums[i] = field.Add(sums[i], field.Pow(x, uint64(i+1)))
		}
	}
	return sums
}

func sortedBelow(n int, bound uint64) []uint64 {
	elements := make([]uint64, n)
	for i := range elements {
		elements[i] = rand.Uint64N(bound)
	}
	slices.Sort(elements)
	return elements
}

func TestElementsComeBackWithTheirRepeats(t *testing.T) {
	for _, n := range []int{0, 1, 2, 3, 99, 199} {
		for _, want := range [][]uint64{
			make([]uint64, n), slices.Repeat([]uint64{field.Q - 1}, n), sortedBelow(n, 2), sortedBelow(n, 50), sortedBelow(n, field.Q),
		} {
			if got, ok := Solve(sumsOf(want)); !ok || !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		}
	}
}

func TestFalseSumsAreRefused(t *testing.T) {
	sums := sumsOf(sortedBelow(199, 1000))
	for _, i := range []int{0, 100, 198} {
		changed := slices.Clone(sums)
		changed[i] = field.Add(changed[i], 1)
		if _, ok := Solve(changed); ok {
			t.Errorf("sum %d is false, and has a solution", i)
		}
	}
	// These are the sums of 7, 7 and ±√5, which the field lacks.
	if got, ok := Solve([]uint64{14, 98 + 10, 686, 4802 + 50}); ok {
		t.Errorf("a polynomial that splits only in part gave %v", got)
	}
}

func FuzzSolve(f *testing.F) {
	f.Add(make([]byte, 32))
	f.Add([]byte("one sum."))
	f.Fuzz(func(t *testing.T, data []byte) {
		var sums []uint64
		for ; len(data) >= 8 && len(sums) < 199; data = data[8:] {
			sums = append(sums, binary.LittleEndian.Uint64(data)%field.Q)
		}
		if elements, ok := Solve(sums); ok && !slices.Equal(sumsOf(elements), sums) {
			t.Errorf("%v do not have the sums %v", elements, sums)
		}
		slices.Sort(sums)
		if elements, _ := Solve(sumsOf(sums)); !slices.Equal(elements, sums) {
			t.Errorf("got %v, want %v", elements, sums)
		}
	})
}

// BenchmarkSolve opens 20,000 different rankings, in precincts of 100.
func BenchmarkSolve(b *testing.B) {
	var precincts [][]uint64
	for range 200 {
		precincts = append(precincts, sumsOf(sortedBelow(100, field.Q)))
	}
	for b.Loop() {
		for _, sums := range precincts {
			if _, ok := Solve(sums); !ok {
				b.Fatal("no solution")
			}
		}
	}
}
