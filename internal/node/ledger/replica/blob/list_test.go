package blob

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"
)

func FuzzReadList(f *testing.F) {
	for _, date := range []int64{undated, -1, 1000, 1001} {
		var list bytes.Buffer
		listed{Hash{1}, date}.write(&list)
		f.Add(list.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		blob, err := readListed(bytes.NewReader(data), listedSize, time.UnixMilli(1000))
		if (err == nil) != (len(data) >= listedSize) || (err == io.EOF) != (len(data) == 0) {
			t.Fatalf("%d bytes: %v", len(data), err)
		}
		if blob.namedByMs < 0 || blob.namedByMs > 1000 {
			t.Fatalf("it gave the date %d", blob.namedByMs)
		}
	})
}

func TestInOrder(t *testing.T) {
	kept := []Hash{{2}, {3}, {4}, {7}}
	has, stop := inOrder(slices.Values(kept))
	defer stop()
	for _, hash := range []Hash{{1}, {2}, {4}, {5}, {7}, {8}, {9}} {
		if got := has(hash); got != slices.Contains(kept, hash) {
			t.Errorf("has(%d) = %v", hash[0], got)
		}
	}
}
