package hugepages

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// This comes first, since an arena is advised too.
func TestTheHeapKeepsItsAdviceWhereThatIsNeeded(t *testing.T) {
	advised := func() int {
		mappings, err := os.ReadFile("/proc/self/smaps")
		if err != nil {
			t.Fatal(err)
		}
		return strings.Count(string(mappings), " hg")
	}
	if ForHeap(8 * hugeSize); policyIs("madvise") && advised() == 0 {
		t.Error("no memory is to have huge pages")
	}
}

func TestAVacatedArenaReadsAsZero(t *testing.T) {
	words, vacate := Arena(3 * hugeSize)
	if words == nil {
		if policyIs("madvise") || policyIs("always") {
			t.Error("this machine has huge pages, and there is no arena")
		}
		return
	}
	const touched = hugeSize/wordSize + 1
	for i := range words[:touched] {
		words[i] = 1
	}
	if vacate(touched); len(words) != 3*hugeSize/wordSize || slices.Max(words) != 0 {
		t.Errorf("%d words, of which the greatest is %d", len(words), slices.Max(words))
	}
}
