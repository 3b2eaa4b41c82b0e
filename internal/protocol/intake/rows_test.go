package intake

import (
	"bytes"
	"testing"
)

func FuzzDecodeRows(f *testing.F) {
	f.Add(bytes.Repeat([]byte("1234567"), RowSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		if rows, err := DecodeRows(data); err == nil && (CheckRows(rows) != nil || !bytes.Equal(EncodeRows(rows), data)) {
			t.Errorf("%x was read as %v", data, rows)
		}
	})
}
