package stream

import (
	"encoding/binary"
	"fmt"
	"net"
)

// A frame is a header and a body. The header is, with integers little-endian:
//
//	kind (1) ‖ method (1) ‖ the call's number (4) ‖ the body's length (4)
const headerSize = 10

type kind byte

const (
	// kindHello is the first frame of a stream. Its body is the address that was dialled.
	kindHello kind = iota + 1
	// Every call gets exactly one reply or refusal, even if it was withdrawn.
	kindCall
	kindReply
	kindRefusal // its body is an api.Refusal
	kindWithdraw
	kindPing
	kindPong
)

const (
	maxHello   = 512
	maxRefusal = 4 << 10
)

type header struct {
	kind   kind
	method Method
	number uint32
	length int
}

func (h header) encode() []byte {
	data := append(make([]byte, 0, headerSize), byte(h.kind), byte(h.method))
	data = binary.LittleEndian.AppendUint32(data, h.number)
	return binary.LittleEndian.AppendUint32(data, uint32(h.length))
}

// decodeHeader refuses a frame that is longer than one of its kind can need to be.
func decodeHeader(data [headerSize]byte) (header, error) {
	h := header{kind: kind(data[0]), method: Method(data[1]), number: binary.LittleEndian.Uint32(data[2:])}
	if h.kind < kindHello || h.kind > kindPong || h.method >= methods {
		return header{}, fmt.Errorf("stream: a frame of unknown kind %d or method %d", h.kind, h.method)
	}
	length := binary.LittleEndian.Uint32(data[6:])
	if int64(length) > int64(h.maxLength()) {
		return header{}, fmt.Errorf("stream: a frame of kind %d has %d bytes; the limit is %d", h.kind, length, h.maxLength())
	}
	h.length = int(length)
	return h, nil
}

func (h header) maxLength() int {
	switch h.kind {
	case kindHello:
		return maxHello
	case kindCall:
		return limits[h.method].call
	case kindReply:
		return limits[h.method].reply
	case kindRefusal:
		return maxRefusal
	}
	return 0
}

// A frame waits to be written. Its body is written from where it lies.
type frame struct {
	header
	body net.Buffers
	// before and after, if set, are called around the writing.
	before, after func()
}

func newFrame(kind kind, method Method, number uint32, body ...[]byte) *frame {
	f := &frame{header: header{kind: kind, method: method, number: number}, body: body}
	for _, part := range body {
		f.length += len(part)
	}
	return f
}
