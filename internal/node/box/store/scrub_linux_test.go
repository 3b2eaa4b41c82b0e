package store

import (
	"crypto/rand"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// BenchmarkFirstScrub times what a box must read after a start, with none of it in the kernel's cache.
func BenchmarkFirstScrub(b *testing.B) {
	s, data := must(Open(realConfig(b))), make([]byte, 34_000)
	defer s.Close()
	rand.Read(data)
	for done := 0; done < 100_000; done += 250 {
		keepAndTake(b, s, someRows(done, 250), data)
	}
	b.SetBytes(s.Figures().LiveBytes)
	for b.Loop() {
		b.StopTimer()
		for number := range must(s.listSegments()) {
			file := must(os.Open(s.segmentPath(number)))
			must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			file.Close()
		}
		b.StartTimer()
		must(0, s.Scrub(b.Context(), func(int) error { return nil }))
	}
}
