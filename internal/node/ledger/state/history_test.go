package state

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func FuzzReceiveHistory(f *testing.F) {
	f.Add([]byte{1, 'a', 2, 'b', 'c'}, uint8(2))
	f.Fuzz(func(t *testing.T, stream []byte, size uint8) {
		staged, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		defer staged.Close()
		head := binary.BigEndian.AppendUint64(make([]byte, 32), uint64(size))
		if err := (History{}).Receive(bufio.NewReader(bytes.NewReader(stream)), staged, head); err == nil {
			t.Error("some leaves have a root of zeroes")
		}
	})
}
