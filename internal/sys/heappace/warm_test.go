package heappace

import (
	"runtime"
	"runtime/metrics"
	"testing"
)

func TestAWarmHeapKeepsItsGoalUntilItIsReleased(t *testing.T) {
	const size = 256 << 20
	goal := func() uint64 {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	goal()
	release := Warm(size)
	warm := goal()
	release()
	if after := goal(); warm < size/2 || after >= size/2 {
		t.Errorf("the goal was %d bytes, and %d after the release", warm, after)
	}
}
