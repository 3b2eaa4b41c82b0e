// Package hugepages has the heap grow by pages of 2 MiB, where Linux gives those only on request.
//
// On a virtual machine a page of 4 KiB costs 2.5 µs when it is first touched, and
// 0.13 µs as part of a huge one. A member that has been idle would otherwise spend as
// long on its dealing's memory as on its arithmetic (journal/cheaper-keys.md).
package hugepages

import "runtime/debug"

// ForHeap covers the next so many bytes by which the heap grows. It touches none of them,
// and takes one collection. Call it as the process starts, and after any allocation that must stay untouched.
func ForHeap(bytes int) {
	// The advice outlives its slice, and the runtime uses its lowest free addresses first.
	if advise(bytes) {
		debug.FreeOSMemory()
	}
}
