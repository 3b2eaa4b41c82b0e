package bfv

import (
	"runtime"
	"testing"
)

// collect empties every sync.Pool, which takes two collections.
func collect() (stats runtime.MemStats) {
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats
}

func (c *committee) warmedProver(member int) *ShareProver {
	prover, _ := c.anchoredProver(member)
	collect() // or it might be handed the anchor's memory
	return must(prover, prover.Warm())
}

// The tests that read the heap's size must not be parallel.

func TestAWarmedProverKeepsNoOtherWorksMemory(t *testing.T) {
	c := benchCommittee()
	prover := c.warmedProver(1)
	defer prover.Discard()
	before := collect().HeapAlloc
	must(c.Deal(2, c.keys))
	c.warmedProver(2).Discard()
	if after := collect().HeapAlloc; after > before+256<<10 {
		t.Errorf("a dealing and an anchor left %d bytes behind", after-before)
	}
	runtime.KeepAlive(c)
}

func TestAWarmedProverFindsItsMemoryReady(t *testing.T) {
	c := benchCommittee()
	total := c.vote(randomVote(c.params))
	allocated := func(prover *ShareProver) uint64 {
		before := collect().TotalAlloc
		share := must(prover.Finish(total, nil))
		after := collect().TotalAlloc
		if err := prover.verifier.Verify(total, nil, share); err != nil {
			t.Error(err)
		}
		return after - before
	}
	plain, _ := c.anchoredProver(1)
	if cold, warm := allocated(plain), allocated(c.warmedProver(2)); warm > cold/2 {
		t.Errorf("a share took %d bytes of new memory when warmed, and %d when not", warm, cold)
	}
}

func BenchmarkFinishWarmedShare(b *testing.B) {
	c := benchCommittee()
	total := c.vote(randomVote(c.params))
	for b.Loop() {
		b.StopTimer()
		prover := c.warmedProver(1)
		collect() // as while the poll is open
		b.StartTimer()
		must(prover.Finish(total, nil))
	}
}
