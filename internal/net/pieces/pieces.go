// Package pieces rebuilds a batch of ballots that version 2 spread over the members that signed it.
//
// The batch is dealt into [Needed] equal parts, and extended by a Reed-Solomon
// code to one piece for every seat of the committee. A member keeps only the
// piece of its own seat. Any Needed pieces give the batch back, so the t signers
// of a batch can lose three disks between them. At t = 6 they hold twice its
// bytes, and at t = 11 under one and a half times.
//
// The batch's certificate holds a root of all the pieces' hashes, and each piece
// carries its path to that root. Every signer works out the root for itself, so
// one honest signer is enough to make it true. audit/version-2.md has the encoding.
package pieces

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

const (
	// tolerated is how many of a batch's signers may lose their pieces.
	tolerated = 3
	// stripe is how many bytes go to one part before the next has its turn. So a
	// batch of any size is coded and hashed within a processor's cache.
	stripe = 4 * segment

	lengthSize = 4
)

var errMalformed = errors.New("pieces: they do not make up a batch")

// Needed returns how many pieces rebuild a batch of a job with this threshold.
func Needed(threshold int) int { return max(1, threshold-tolerated) }

var codes sync.Map // by number of parts and of seats

func codeFor(members, threshold int) reedsolomon.Encoder {
	key := [2]int{Needed(threshold), members}
	if code, ok := codes.Load(key); ok {
		return code.(reedsolomon.Encoder)
	}
	code, err := reedsolomon.New(key[0], members-key[0], reedsolomon.WithCauchyMatrix(),
		reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil || members > bfv.MaxMembers {
		panic(fmt.Sprintf("pieces: no job has %d of %d members: %v", threshold, members, err))
	}
	codes.Store(key, code)
	return code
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
		data = data[lengthSize:]
		if size > uint64(len(data)) {
			return nil, errMalformed
		}
		ballots[i], data = data[:size:size], data[size:]
	}
	return ballots, nil
}

// Rebuild returns the ballots that [Needed] pieces make up, which have passed [SeatOf].
func Rebuild(bySeat map[int][]byte, members, threshold int) ([][]byte, error) {
	shards := make([][]byte, members)
	for seat, piece := range bySeat {
		shards[seat-1] = piece[:len(piece)-pathSize(members)]
	}
	err := codeFor(members, threshold).ReconstructData(shards)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	parts, size := shards[:Needed(threshold)], len(shards[0])
	joined := make([]byte, 0, len(parts)*size)
	for from := 0; from < size; from += stripe {
		for _, part := range parts {
			joined = append(joined, part[from:min(from+stripe, size)]...)
		}
	}
	return split(joined)
}
