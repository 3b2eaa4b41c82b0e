package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// A key's first byte says what it is. The order matters: a snapshot carries
// everything from prefixProgress up, and replaces everything from prefixLog up.
const (
	Local          = 0x00 // the stamp, the vote, the peers' addresses, the last commit's number, and a key of package blob's
	BlobIndex      = 0x01 // package blob's
	prefixLog      = 0x02 // alone, the log's base; with an index, an entry
	prefixSerial   = 0x03 // with the number of the last write
	prefixProgress = 0x04
	prefixKept     = 0x05 // with a blob's hash, its count of references
	prefixEnd      = 0xff // the application's keys lie before this
)

const (
	// formatVersion is the first byte of the stamp. It covers all that is in the
	// data folder: the log, the blobs and the application's keys.
	formatVersion = 3
	// A folder of oldFormat stays so, and open to version 2, until it takes a snapshot or a command that raises it.
	oldFormat = 2
	// snapshotVersion is the first byte of a snapshot. Those that version 2 signed are still good.
	snapshotVersion = 2
)

var (
	stampKey     = []byte{Local, 's'}
	voteKey      = []byte{Local, 'v'}
	owedKey      = []byte{Local, 'o'}
	addressesKey = []byte{Local, 'a'}
	baseKey      = []byte{prefixLog}
	progressKey  = []byte{prefixProgress}
)

func entryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixLog}, index)
}

func keptKey(hash [32]byte) []byte { return append([]byte{prefixKept}, hash[:]...) }

// encode writes a value made of fixed-size integers.
func encode(value any) []byte {
	data, err := binary.Append(nil, binary.BigEndian, value)
	if err != nil {
		panic(err) // the type has no fixed size
	}
	return data
}

func decode(data []byte, value any) bool {
	n, err := binary.Decode(data, binary.BigEndian, value)
	return err == nil && n == len(data)
}

// load reads a value that encode wrote. It leaves value alone if there is none.
func load(r pebble.Reader, key []byte, value any) (found bool, err error) {
	data, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer closer.Close()
	if !decode(data, value) {
		return false, fmt.Errorf("%w: key %x has %d bytes", ErrCorrupt, key, len(data))
	}
	return true, nil
}

func entryPosition(key, value []byte) (core.Position, error) {
	if len(key) != 9 || len(value) < 8 {
		return core.Position{}, fmt.Errorf("%w: log entry %x", ErrCorrupt, key)
	}
	return core.Position{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(key[1:])}, nil
}
