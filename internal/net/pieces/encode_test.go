package pieces

// How version 2 made pieces, which only the tests still do.

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
)

var stripes = sync.Pool{New: func() any { return new([]byte) }}

// Root returns the root of a batch's pieces, for a job of so many members and this threshold.
func Root(ballots [][]byte, members, threshold int) [32]byte {
	return treeOf(encode(ballots, members, threshold, func([][]byte) {})).root()
}

// Append appends one seat's piece of a batch to dst, and returns the [Root] too. Seats count from 1.
func Append(dst []byte, ballots [][]byte, members, threshold, seat int) (piece []byte, root [32]byte) {
	size := pathSize(members)
	for _, data := range ballots {
		size += (2*lengthSize+len(data))/Needed(threshold) + 1
	}
	dst = slices.Grow(dst, size)
	t := treeOf(encode(ballots, members, threshold, func(shards [][]byte) { dst = append(dst, shards[seat-1]...) }))
	return t.appendPath(dst, seat), t.root()
}

// encode shows each stripe of all the pieces in turn, and returns their leaves.
func encode(ballots [][]byte, members, threshold int, visit func(shards [][]byte)) []digest {
	buffer := stripes.Get().(*[]byte)
	defer stripes.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], members*stripe)

	code, parts := codeFor(members, threshold), Needed(threshold)
	rest, shards := layOut(ballots), make([][]byte, members)
	hashes := newHasher(members)
	for len(rest) > 0 {
		read, _ := io.ReadFull(&rest, (*buffer)[:parts*stripe]) // the last may be short
		width := (read + parts - 1) / parts
		clear((*buffer)[read : parts*width])
		for i := range shards {
			shards[i] = (*buffer)[i*width : (i+1)*width]
		}
		if width > 0 {
			code.Encode(shards) // fails only for shards of another shape
			hashes.add(shards)
			visit(shards)
		}
	}
	return hashes.leaves()
}

// layOut returns the bytes that are dealt into parts: the number of ballots, and
// each ballot after its length.
func layOut(ballots [][]byte) net.Buffers {
	runs := net.Buffers{binary.LittleEndian.AppendUint32(nil, uint32(len(ballots)))}
	for _, data := range ballots {
		runs = append(runs, binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data)
	}
	return runs
}

// A tree is a full binary tree, with its root at 1 and the children of i at 2i
// and 2i + 1. The leaves beyond the last seat are zero.
type tree []digest

func treeOf(leaves []digest) tree {
	width := 1 << depth(len(leaves))
	t := make(tree, 2*width)
	copy(t[width:], leaves)
	for i := width - 1; i >= 1; i-- {
		t[i] = parent(t[2*i], t[2*i+1])
	}
	return t
}

func (t tree) root() digest { return t[1] }

// appendPath appends the siblings on the way from a seat's leaf to the root.
func (t tree) appendPath(dst []byte, seat int) []byte {
	for i := len(t)/2 + seat - 1; i > 1; i /= 2 {
		dst = append(dst, t[i^1][:]...)
	}
	return dst
}
