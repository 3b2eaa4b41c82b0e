package hugepages

import (
	"bytes"
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugeSize, wordSize = 2 << 20, 8

// Where pages are larger than 4 KiB, huge ones are too large to be worth it.
func policyIs(choice string) bool {
	policy, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && bytes.Contains(policy, []byte("["+choice+"]")) && os.Getpagesize() == 4<<10
}

// The advice outlives the slice, and the runtime uses its lowest free addresses first.
func forHeap(size int) {
	if policyIs("madvise") {
		unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // a refusal costs only the gain
		debug.FreeOSMemory()
	}
}

func arena(size int) ([]uint64, func(int)) {
	if !policyIs("madvise") && !policyIs("always") {
		return nil, nil
	}
	size = roundUp(size)
	memory, err := unix.Mmap(-1, 0, size+hugeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, nil
	}
	aligned := memory[-uintptr(unsafe.Pointer(&memory[0]))%hugeSize:][:size]
	if unix.Madvise(aligned, unix.MADV_HUGEPAGE) != nil {
		unix.Munmap(memory)
		return nil, nil
	}
	vacate := func(touched int) { unix.Madvise(aligned[:roundUp(wordSize*touched)], unix.MADV_DONTNEED) }
	return unsafe.Slice((*uint64)(unsafe.Pointer(&aligned[0])), size/wordSize), vacate
}

func roundUp(size int) int { return (size + hugeSize - 1) / hugeSize * hugeSize }
