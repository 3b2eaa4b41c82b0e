package box

import (
	"bytes"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/box/recent"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// checkedBytes bounds the ciphertexts that wait in memory for their sums. Half of it is a thousand ballots or more.
const checkedBytes = 32 << 20

// A rowKey is all of a row.
type rowKey [intake.RowSize]byte

func keyOf(row *api.Row) (k rowKey) {
	intake.AppendRow(k[:0], row)
	return k
}

// checkedCiphertexts has those of first ballots that were lately found to be their rows', so that a sum need
// not read and hash them again. Only the log says what is added, and the disk gives whatever is not here.
type checkedCiphertexts struct {
	mu    sync.Mutex
	byRow *recent.Map[rowKey, []byte]
}

func newCheckedCiphertexts() *checkedCiphertexts {
	return &checkedCiphertexts{byRow: recent.New[rowKey, []byte](checkedBytes)}
}

// put keeps a copy, since the bytes are part of a far larger message.
func (c *checkedCiphertexts) put(row *api.Row, ciphertext []byte) {
	if row.Turn > 0 {
		return
	}
	ciphertext = bytes.Clone(ciphertext)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byRow.Put(keyOf(row), ciphertext, len(ciphertext)+intake.RowSize)
}

// take returns a row's ciphertext once, or nil.
func (c *checkedCiphertexts) take(row *api.Row) []byte {
	k := keyOf(row)
	c.mu.Lock()
	defer c.mu.Unlock()
	ciphertext, _ := c.byRow.Get(k)
	c.byRow.Delete(k)
	return ciphertext
}
