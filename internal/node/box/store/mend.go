package store

// A box with no peers has nowhere to fetch a damaged record from. But a checksum shows which bit has flipped, if only one has.

import (
	"context"
	"errors"
	"hash/crc32"

	"github.com/quorumglass/quorumglass/api"
)

// Mend writes a sound copy of a ballot or piece that has no more than one flipped bit in each of its two parts. Otherwise it gives [ErrLacking].
func (s *Store) Mend(ctx context.Context, row *api.Row) error {
	r, err := s.read(keyOf(row), true, nil)
	if !errors.Is(err, ErrLacking) || r.BareSize == 0 || len(r.data) != int(r.BareSize+r.ProofSize) {
		return err
	}
	bare, proof := r.data[:r.BareSize], r.data[r.BareSize:]
	unflip(bare, r.BareCRC)
	unflip(proof, r.ProofCRC)
	// Worse damage can pass for one bit. So the bytes must name themselves by their hashes, as when a header is lost.
	found, ok := salvageRecord(append(header{Key: keyOf(row), contents: r.contents}.encode(), r.data...))
	if !ok || found.Key != keyOf(row) || found.contents != r.contents {
		return ErrLacking
	}
	s.cfg.Log.Warn("mended a flipped bit from its checksum; replace the disk", "poll", row.Job, "segment", r.Segment, "offset", r.Offset)
	return s.Fill(ctx, []Ballot{{Row: row, Bare: [][]byte{bare}, Proof: proof}})
}

// unflip flips the one bit, if there is one, that gives some data a checksum.
func unflip(data []byte, sum uint32) {
	// A CRC is linear. The last bit changes it by the polynomial, and each earlier one by that, shifted once more.
	difference, change := checksum(data)^sum, uint32(crc32.Castagnoli)
	for bit := 8*len(data) - 1; bit >= 0 && difference != 0; bit-- {
		if change == difference {
			data[bit/8] ^= 1 << (bit % 8)
			return
		}
		change = change>>1 ^ (change&1)*crc32.Castagnoli
	}
}
