package store

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A key is a ballot's encoded row. So one poll's keys are together.
type key [intake.RowSize]byte

func keyOf(row *api.Row) (k key) {
	intake.AppendRow(k[:0], row)
	return k
}

func (k key) job() uint64 { return binary.BigEndian.Uint64(k[:]) }

func (k key) isPiece() bool { return intake.IsPiece(binary.BigEndian.Uint32(k[8:])) }

func (k key) row() *api.Row {
	order := binary.BigEndian
	return &api.Row{
		Job: k.job(), Serial: order.Uint32(k[8:]), Generation: order.Uint32(k[12:]), Turn: uint32(k[16]),
		Cell: order.Uint32(k[17:]), Weight: order.Uint64(k[21:]), Digest: k[29:],
	}
}

// A Source is the gateway that is charged for a ballot until the ledger takes it.
type Source struct {
	// ID is the start of its key. OfNetwork is false for a poll's own.
	ID        uint64
	OfNetwork bool
}

// A Ballot is given in pieces, so that it need not be copied. Its row must have passed [intake.CheckRows].
type Ballot struct {
	Row *api.Row
	// Bare is the bare ballot, end to end. With no Proof, only that is kept.
	Bare  [][]byte
	Proof []byte
}

// A segment is a run of records:
//
//	header ‖ the header's CRC ‖ the bare ballot ‖ the proof
//
// So a sum reads only the first third of a ballot. A record with no ballot renews an earlier one's expiry.
type header struct {
	Key key
	promise
	contents
}

// A promise says until when a ballot must be kept though no row needs it, and for whom.
type promise struct {
	ExpiresMs int64
	Source    Source
}

// extend moves the charge with the expiry, or one gateway could keep another's quota used up.
func (p *promise) extend(to promise) {
	if to.ExpiresMs > p.ExpiresMs {
		*p = to
	}
}

type contents struct {
	BareSize, ProofSize uint32
	BareCRC, ProofCRC   uint32
}

// maxRecord has room for any piece. It bounds what a header can have recovery set aside.
const maxRecord = records.MaxMessage + 1<<10

var (
	headerSize = int64(binary.Size(header{}) + crc32.Size)
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func (c contents) size() int64 { return headerSize + int64(c.BareSize) + int64(c.ProofSize) }

// A damage is what has failed of a record. Its values are stored in the index.
type damage uint8

const (
	undamaged damage = iota
	bareDamaged
	// proofDamaged leaves all that a total needs.
	proofDamaged
)

// check judges a record's bare ballot, and its proof if data goes on to that.
func (c contents) check(data []byte) damage {
	switch bare, proof := data[:c.BareSize], data[c.BareSize:]; {
	case checksum(bare) != c.BareCRC:
		return bareDamaged
	case len(proof) > 0 && checksum(proof) != c.ProofCRC:
		return proofDamaged
	}
	return undamaged
}

type record struct {
	header
	pieces [][]byte
}

func newRecord(b Ballot, p promise) record {
	r := record{header: header{keyOf(b.Row), p, contents{ProofSize: uint32(len(b.Proof)), ProofCRC: checksum(b.Proof)}}}
	for _, piece := range b.Bare {
		r.BareSize += uint32(len(piece))
		r.BareCRC = crc32.Update(r.BareCRC, castagnoli, piece)
	}
	r.pieces = append(append([][]byte{r.header.encode()}, b.Bare...), b.Proof)
	return r
}

func (h header) encode() []byte {
	data := encode(h)
	return binary.BigEndian.AppendUint32(data, checksum(data))
}

func parseHeader(data []byte) (h header, ok bool) {
	if int64(len(data)) != headerSize {
		return h, false
	}
	fields, sum := data[:headerSize-crc32.Size], binary.BigEndian.Uint32(data[headerSize-crc32.Size:])
	ok = checksum(fields) == sum && decode(fields, &h) == nil && h.size() <= maxRecord
	return h, ok
}

// encode is for values of a fixed size, with which it cannot fail.
func encode(value any) []byte {
	data, err := binary.Append(nil, binary.BigEndian, value)
	if err != nil {
		panic(err)
	}
	return data
}

func decode(data []byte, value any) error {
	_, err := binary.Decode(data, binary.BigEndian, value)
	return err
}
