package core

import "encoding/binary"

// A record is the data of a log entry.
type record struct {
	kind  byte
	stamp int64 // the leader's estimate of ledger time, in Unix nanoseconds; zero in a marker or a savepoint
	// origin and id say who is waiting for it: for a command, the proposer's
	// boot id and the proposal's id; for a marker, a member and its request.
	origin, id uint64
	// sender is the member from which the leader says that it took the command.
	sender  byte
	command []byte
}

const (
	kindTick = 1 + iota
	kindCommand
	kindMarker
	kindSavepoint

	recordHeader = 1 + 3*8 + 1
)

func (r record) encode() []byte {
	data := make([]byte, 0, recordHeader+len(r.command))
	data = append(data, r.kind)
	data = binary.BigEndian.AppendUint64(data, uint64(r.stamp))
	data = binary.BigEndian.AppendUint64(data, r.origin)
	data = binary.BigEndian.AppendUint64(data, r.id)
	data = append(data, r.sender)
	return append(data, r.command...)
}

func decodeRecord(data []byte) (r record, ok bool) {
	if len(data) < recordHeader || data[0] < kindTick || data[0] > kindSavepoint {
		return record{}, false
	}
	return record{
		kind:    data[0],
		stamp:   int64(binary.BigEndian.Uint64(data[1:])),
		origin:  binary.BigEndian.Uint64(data[9:]),
		id:      binary.BigEndian.Uint64(data[17:]),
		sender:  data[25],
		command: data[recordHeader:],
	}, true
}

// CommandOf returns the command in the data of a log entry, or nil if it has none.
func CommandOf(data []byte) []byte {
	if r, _ := decodeRecord(data); r.kind == kindCommand {
		return r.command
	}
	return nil
}
