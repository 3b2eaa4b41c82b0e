package intake

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
)

// RowSize is that of a row as it is hashed.
const RowSize = 8 + 4 + 4 + 1 + 4 + 8 + sha256.Size

// CheckRows refuses a list that cannot be that of a store or a bundle. The functions
// that hash rows need them to have passed it.
func CheckRows(rows []*api.Row) error {
	if len(rows) == 0 || len(rows) > MaxRows {
		return malformed("there must be 1 to %d rows, not %d", MaxRows, len(rows))
	}
	for i, row := range rows {
		if len(row.GetDigest()) != sha256.Size || row.Turn > MaxTurn {
			return malformed("row %d has no digest, or a turn beyond %d", i, MaxTurn)
		}
	}
	return nil
}

// AppendRow appends the one encoding of a row.
func AppendRow(b []byte, row *api.Row) []byte {
	b = binary.BigEndian.AppendUint64(b, row.Job)
	b = binary.BigEndian.AppendUint32(b, row.Serial)
	b = binary.BigEndian.AppendUint32(b, row.Generation)
	b = append(b, byte(row.Turn))
	b = binary.BigEndian.AppendUint32(b, row.Cell)
	b = binary.BigEndian.AppendUint64(b, row.Weight)
	return append(b, row.Digest...)
}

// Chain returns the digest of a job's rows, from that of all but the last. That of none is empty.
func Chain(before []byte, last *api.Row) []byte {
	var buffer [sha256.Size + RowSize]byte
	copy(buffer[:sha256.Size], before)
	digest := sha256.Sum256(AppendRow(buffer[:sha256.Size], last))
	return digest[:]
}

func hashRow(row *api.Row) tlog.Hash {
	var buffer [RowSize]byte
	return tlog.RecordHash(AppendRow(buffer[:0], row))
}

// A RowTree is the tree of the rows that one leaf of the log acknowledges.
type RowTree struct {
	rows []*api.Row
	tree tree
}

// NewRowTree keeps the rows.
func NewRowTree(rows []*api.Row) RowTree {
	leaves := make([]tlog.Hash, len(rows))
	for i, row := range rows {
		leaves[i] = hashRow(row)
	}
	return RowTree{rows, newTree(leaves)}
}

// Root is what the leaf has.
func (t RowTree) Root() []byte { return t.tree.root() }

// Prove ties the row at some place to the tree's leaf, which has this index in the log.
func (t RowTree) Prove(leaf uint64, place int) *api.RowProof {
	return &api.RowProof{Row: t.rows[place], Leaf: leaf, Place: uint32(place), Path: t.tree.path(place)}
}

// Acknowledges reports whether a leaf has a proof's row. It does not look at the proof's Leaf.
func Acknowledges(leaf *api.Bundled, proof *api.RowProof) bool {
	return CheckRows([]*api.Row{proof.GetRow()}) == nil && under(leaf.GetRoot(), hashRow(proof.Row), proof.Place, leaf.GetRows(), proof.Path)
}

// TreeOf returns the tree of some rows, if they are all those of a leaf.
func TreeOf(leaf *api.Bundled, rows []*api.Row) (RowTree, error) {
	if err := CheckRows(rows); err != nil {
		return RowTree{}, err
	}
	tree := NewRowTree(rows)
	if int(leaf.GetRows()) != len(rows) || !bytes.Equal(leaf.Root, tree.Root()) {
		return RowTree{}, malformed("these are not the rows of the leaf")
	}
	return tree, nil
}

// EncodeRows puts rows end to end.
func EncodeRows(rows []*api.Row) []byte {
	encoded := make([]byte, 0, len(rows)*RowSize)
	for _, row := range rows {
		encoded = AppendRow(encoded, row)
	}
	return encoded
}

// DecodeRows undoes [EncodeRows] for the rows of one bundle. Their digests point into data.
func DecodeRows(data []byte) (rows []*api.Row, err error) {
	if len(data) == 0 || len(data) > MaxRows*RowSize || len(data)%RowSize != 0 {
		return nil, malformed("%d bytes are not 1 to %d rows", len(data), MaxRows)
	}
	number := binary.BigEndian
	for b := range slices.Chunk(data, RowSize) {
		rows = append(rows, &api.Row{
			Job: number.Uint64(b), Serial: number.Uint32(b[8:]), Generation: number.Uint32(b[12:]), Turn: uint32(b[16]),
			Cell: number.Uint32(b[17:]), Weight: number.Uint64(b[21:]), Digest: b[29:],
		})
	}
	return rows, nil
}

// Refusals yields each row of a leaf, which may be nil, with its reason.
func Refusals(leaf *api.Refused) iter.Seq2[*api.Row, api.Reason] {
	return func(yield func(*api.Row, api.Reason) bool) {
		for i, row := range slices.Concat(leaf.GetRevoked(), leaf.GetOverWeight()) {
			reason := api.Reason_REASON_OVER_WEIGHT
			if i < len(leaf.Revoked) {
				reason = api.Reason_REASON_REVOKED
			}
			if !yield(row, reason) {
				return
			}
		}
	}
}
