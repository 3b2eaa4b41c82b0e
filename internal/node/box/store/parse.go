package store

import (
	"bufio"
	"io"
	"iter"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A foundRecord is one that has been read with no help from the index.
type foundRecord struct {
	header
	offset int64
	// data is all of its bytes, and does not outlast its step.
	data   []byte
	damage damage
	// salvaged says that its header was worked out from its ballot.
	salvaged bool
}

// readRecords yields the records in so many bytes. After a header that is torn or damaged it believes no other,
// since a voter chooses a ballot's bytes and could plant one. It then searches for ballots, which name themselves
// by their hashes.
func readRecords(r io.Reader, size int64) iter.Seq[foundRecord] {
	return func(yield func(foundRecord) bool) {
		in := bufio.NewReaderSize(r, int(min(size, 2*maxRecord)))
		for offset, searching := int64(0), false; size-offset >= headerSize; {
			ahead, _ := in.Peek(int(min(size-offset, maxRecord)))
			var found foundRecord
			var ok bool
			if !searching {
				found, ok = parseRecord(ahead)
			}
			if searching = !ok; searching {
				found, ok = salvageRecord(ahead)
			}
			if found.offset = offset; ok && !yield(found) {
				return
			}
			step := max(1, len(found.data))
			in.Discard(step) // it has been peeked at
			offset += int64(step)
		}
	}
}

func parseRecord(data []byte) (_ foundRecord, ok bool) {
	h, ok := parseHeader(data[:headerSize])
	if !ok || h.size() > int64(len(data)) {
		return foundRecord{}, false
	}
	return foundRecord{header: h, data: data[:h.size()], damage: h.check(data[headerSize:h.size()])}, true
}

// salvageRecord looks for a ballot or a piece where a header would end. Its expiry is lost, which does no harm: the
// store is marked, and so deletes what is not taken, only once every expiry from before its opening has passed.
func salvageRecord(data []byte) (_ foundRecord, ok bool) {
	if b, ok := leadingPiece(data[headerSize:]); ok {
		return salvaged(b, data), true
	}
	stub, size := ballot.LeadingBare(data[headerSize:])
	if size == 0 {
		return foundRecord{}, false
	}
	bare, rest := data[headerSize:][:size], data[headerSize:][size:]
	b := Ballot{Row: records.Row(stub.Row()), Bare: [][]byte{bare}}
	// A stub does not give its proof's size. That may have survived in the header, or else the proof ends where the next record begins.
	var unchecked header
	if decode(data, &unchecked) == nil && int64(unchecked.ProofSize) <= int64(len(rest)) && stub.HasProof(rest[:unchecked.ProofSize]) {
		b.Proof = rest[:unchecked.ProofSize]
	} else if proof := beforeHeader(rest); stub.HasProof(proof) {
		b.Proof = proof
	}
	return salvaged(b, data), true
}

func salvaged(b Ballot, data []byte) foundRecord {
	h := newRecord(b, promise{}).header
	return foundRecord{header: h, data: data[:h.size()], salvaged: true}
}

// beforeHeader returns what comes before the first sound header, or all if there is none.
func beforeHeader(data []byte) []byte {
	for at := range int64(len(data)) - headerSize + 1 {
		if _, ok := parseHeader(data[at : at+headerSize]); ok {
			return data[:at]
		}
	}
	return data
}

// blockSize is the most that one bad sector keeps from being read.
const blockSize = 4 << 10

// A forgivingFile reads as zeros what the disk will not give, so that a bad block hides none of its neighbours.
type forgivingFile struct{ io.ReaderAt }

func (f forgivingFile) ReadAt(p []byte, offset int64) (int, error) {
	done, _ := f.ReaderAt.ReadAt(p, offset)
	for done < len(p) {
		at := offset + int64(done)
		block := p[done:min(len(p), done+int(blockSize-at%blockSize))]
		read, _ := f.ReaderAt.ReadAt(block, at)
		clear(block[read:])
		done += len(block)
	}
	return done, nil
}
