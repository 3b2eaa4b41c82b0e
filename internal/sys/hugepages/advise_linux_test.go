package hugepages

import (
	"bytes"
	"os"
	"testing"
)

func TestTheHeapKeepsItsAdviceWhereThatIsNeeded(t *testing.T) {
	ForHeap(16 << 20)
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	if advised := bytes.Contains(mappings, []byte(" hg")); advised != isOnRequest() {
		t.Errorf("some memory is to have huge pages: %v; they come on request: %v", advised, isOnRequest())
	}
}
