package recent

import (
	"math/rand/v2"
	"testing"
)

func TestAMapGivesOnlyTheLastValueAndKeepsToItsBound(t *testing.T) {
	const most = 20
	m, random, lastPut := New[int, int](most), rand.New(rand.NewPCG(1, 2)), map[int]int{}
	for step := 1; step < 5000; step++ {
		if key := random.IntN(50); random.IntN(5) == 0 {
			m.Delete(key)
			delete(lastPut, key)
		} else {
			m.Put(key, step, 1)
			lastPut[key] = step
		}
		kept := 0
		for key := range 50 {
			got, ok := m.Get(key)
			if ok {
				kept++
			}
			if want, put := lastPut[key]; (ok && got != want) || (!ok && put && step-want <= most/2) {
				t.Fatalf("at step %d, key %d has %d, not %d", step, key, got, want)
			}
		}
		if kept > most {
			t.Fatalf("it has %d values", kept)
		}
	}
}
