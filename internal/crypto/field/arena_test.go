package field

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// useTestArena's kernel takes pages at once, as a real one does.
func useTestArena(t *testing.T, size int) (memory []Element, vacated *int) {
	memory, vacated = make([]Element, size), new(int)
	UseArena(memory, func(touched int) {
		if slices.Max(memory) != 0 {
			t.Error("the arena was vacated with something in it")
		}
		*vacated += touched
		clear(memory[:touched])
	})
	t.Cleanup(func() { processArena.Store(nil) })
	return memory, vacated
}

func TestAnArenaLendsDisjointZerosAndIsVacatedOnlyWhenAllAreBack(t *testing.T) {
	_, vacated := useTestArena(t, 8*minBlock)
	var pool Pool
	var use func(mark Element, depth int)
	use = func(mark Element, depth int) {
		s := pool.Get()
		defer s.Release()
		var vectors [][]Element
		for range 1 + rand.N(3) {
			v := s.Vector(1 + rand.N(3*minBlock))
			if slices.Max(v) != 0 {
				t.Error("a vector is not zero")
			}
			for i := range v {
				v[i] = mark
			}
			if vectors = append(vectors, v); depth > 0 {
				use(mark+1, depth-1)
			}
		}
		for _, v := range vectors {
			if slices.Min(v) != mark || slices.Max(v) != mark {
				t.Error("a vector was changed while it was out")
			}
		}
	}
	var users sync.WaitGroup
	for user := range Element(3) {
		users.Go(func() {
			for range 10 {
				use(10*user+1, 2)
			}
		})
	}
	if users.Wait(); *vacated == 0 {
		t.Error("the arena was never vacated")
	}
}

func TestAKeptScratchBorrowsNothing(t *testing.T) {
	memory, _ := useTestArena(t, 8*minBlock)
	var pool Pool
	done, _ := pool.Keep()
	defer done()
	s := pool.Get()
	defer s.Release()
	if s.Vector(2 * minBlock)[0] = 1; memory[0] != 0 {
		t.Error("memory that must stay warm came from the arena")
	}
}
