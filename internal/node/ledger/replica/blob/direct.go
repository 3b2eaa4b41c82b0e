package blob

import "unsafe"

// block is the unit of direct I/O, which goes past the page cache. A burst of
// blobs is far larger than what will be read again soon, and finding fresh pages
// for it can cost more than the disk does. Offsets, lengths and buffers are
// multiples of block on every platform, so that all have one format.
const block = 4096

// span is the room that a blob takes in a segment, with its header and padding.
func span(size uint32) uint32 { return (headerSize + size + block - 1) / block * block }

// alignedBuffer returns size bytes that begin at a multiple of block.
func alignedBuffer(size uint32) []byte {
	buffer := make([]byte, size+block)
	skip := -uintptr(unsafe.Pointer(&buffer[0])) % block
	return buffer[skip:][:size]
}
