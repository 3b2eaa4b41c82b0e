// Package hugepages gets memory in pages of 2 MiB, where Linux offers those.
//
// On a virtual machine a page of 4 KiB costs 2.5 µs when it is first touched, and
// 0.13 µs as part of a huge one. A member that has been idle would otherwise spend as
// long on its dealing's memory as on its arithmetic (journal/cheaper-keys.md).
package hugepages

// ForHeap covers the next so many bytes by which the heap grows. It touches none of them,
// and takes one collection. Call it as the process starts, and after any allocation that must stay untouched.
func ForHeap(bytes int) { forHeap(bytes) }

// Arena returns zeros that last as long as the process, and that the collector does not count, or nil if there are
// no huge pages. Vacate gives back at least so many words of the front, which then read as zero, as the rest must already.
func Arena(bytes int) (words []uint64, vacate func(touched int)) { return arena(bytes) }
