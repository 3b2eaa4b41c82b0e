// Package pieces spreads a batch of ballots over the members that sign it.
//
// The batch is cut into [Needed] equal parts, and extended by a Reed-Solomon
// code to one piece for every seat of the committee. A member keeps only the
// piece that has its own number. Any Needed pieces give the batch back, so the
// t signers of a batch can lose three disks between them, and at t = 6 they
// hold twice its bytes where whole copies would hold six times.
//
// A piece proves nothing by itself. What is rebuilt from pieces is checked
// against the ballot digests in the batch's certificate.
package pieces

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

const (
	// tolerated is how many of a batch's signers may lose their pieces.
	tolerated = 3
	// maxNeeded stops the saving at a third: every further part would cost a
	// reader one more peer, and far more trials when some of them lie.
	maxNeeded = 3

	lengthSize = 4
)

var errMalformed = errors.New("pieces: they do not make up a batch")

// Needed returns how many pieces rebuild a batch of a job with this threshold.
func Needed(threshold int) int {
	return max(1, min(maxNeeded, threshold-tolerated))
}

// codes holds the code for each number of parts. A seat's piece does not depend
// on the size of the committee, so all are made for the largest.
var codes = sync.OnceValue(func() (all [maxNeeded + 1]reedsolomon.Encoder) {
	for parts := 1; parts <= maxNeeded; parts++ {
		code, err := reedsolomon.New(parts, bfv.MaxMembers-parts, reedsolomon.WithCauchyMatrix(),
			reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		if err != nil {
			panic(err) // the sizes are constants
		}
		all[parts] = code
	}
	return all
})

// weights holds, for each number of parts and each seat, the factor by which
// each part enters that seat's piece: the code's image of the unit vectors.
var weights = sync.OnceValue(func() (all [maxNeeded + 1][][]byte) {
	for parts := 1; parts <= maxNeeded; parts++ {
		all[parts] = make([][]byte, bfv.MaxMembers)
		for seat := range all[parts] {
			all[parts][seat] = make([]byte, parts)
			if seat < parts {
				all[parts][seat][seat] = 1
			}
		}
		if err := codes()[parts].Encode(all[parts]); err != nil {
			panic(err) // the sizes are constants
		}
	}
	return all
})

// Size returns the length of each piece of a batch.
func Size(ballots [][]byte, threshold int) int {
	total := lengthSize
	for _, data := range ballots {
		total += lengthSize + len(data)
	}
	parts := Needed(threshold)
	return (total + parts - 1) / parts
}

// Append appends one member's piece of a batch to dst, and computes no other.
func Append(dst []byte, ballots [][]byte, threshold, member int) ([]byte, error) {
	if member < 1 || member > bfv.MaxMembers {
		return nil, fmt.Errorf("pieces: there is no member %d", member)
	}
	start, size := len(dst), Size(ballots, threshold)
	dst = slices.Grow(dst, size)[:start+size]
	piece, factors := dst[start:], weights()[Needed(threshold)][member-1]
	clear(piece)

	// The ballots are read where they lie. Joining them first took longer than the code.
	offset := 0
	for _, run := range layOut(ballots) {
		for len(run) > 0 {
			part, at := offset/size, offset%size
			n := min(len(run), size-at)
			if factors[part] != 0 {
				reedsolomon.LowLevel{}.GalMulSliceXor(factors[part], run[:n], piece[at:])
			}
			run, offset = run[n:], offset+n
		}
	}
	return dst, nil
}

// layOut returns the bytes that are cut into parts: the number of ballots, and
// each ballot after its length. Zeros fill up the last part.
func layOut(ballots [][]byte) [][]byte {
	runs := [][]byte{binary.LittleEndian.AppendUint32(nil, uint32(len(ballots)))}
	for _, data := range ballots {
		runs = append(runs, binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data)
	}
	return runs
}

// split undoes layOut. The ballots alias data.
func split(data []byte) ([][]byte, error) {
	if len(data) < lengthSize || binary.LittleEndian.Uint32(data) > ballot.MaxBatch {
		return nil, errMalformed
	}
	ballots := make([][]byte, binary.LittleEndian.Uint32(data))
	data = data[lengthSize:]
	for i := range ballots {
		if len(data) < lengthSize {
			return nil, errMalformed
		}
		size := uint64(binary.LittleEndian.Uint32(data))
		if data = data[lengthSize:]; size > uint64(len(data)) {
			return nil, errMalformed
		}
		ballots[i], data = data[:size:size], data[size:]
	}
	return ballots, nil
}

// A piece is what one member gave.
type piece struct {
	member int
	data   []byte
}

// rebuild returns the ballots that exactly Needed pieces make up.
func rebuild(from []piece) ([][]byte, error) {
	parts, size := len(from), len(from[0].data)
	joined := make([]byte, parts*size)
	shards := make([][]byte, bfv.MaxMembers)
	for i := range parts {
		shards[i] = joined[i*size : i*size : (i+1)*size]
	}
	for _, p := range from {
		switch {
		case len(p.data) != size:
			return nil, errMalformed
		case p.member <= parts:
			shards[p.member-1] = append(shards[p.member-1], p.data...)
		default:
			shards[p.member-1] = p.data
		}
	}
	if err := codes()[parts].ReconstructData(shards); err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return split(joined)
}
