package siding

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"golang.org/x/net/http2/hpack"
)

// Preface begins a connection of HTTP/2. A [Sorter] is given what follows it.
const Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// The types and flags of frames, from RFC 9113.
const (
	typeData, typeHeaders, typePriority, typeReset, typeSettings, typeGoAway, typeWindowUpdate, typeContinuation = 0, 1, 2, 3, 4, 7, 8, 9
	// typeUnknown is one that a server reads and ignores.
	typeUnknown = 0xff

	endsStream, endsHeaders, isPadded, hasPriority = 0x1, 0x4, 0x8, 0x20
)

const (
	headSize, prioritySize, idSize, settingSize = 9, 5, 4, 6
	// settingStreams is the setting that says how many may be open at once.
	settingStreams = 3
	// leastFrame is a payload that every server takes.
	leastFrame = 16 << 10
	// mostFrame and mostHeaders only bound memory. The server's own limits are lower.
	mostFrame, mostHeaders = 64 << 10, 128 << 10
	// tableSize is that for received headers, unless the server announces another.
	tableSize = 4096
)

var errMalformed = errors.New("the client breaks the rules of HTTP/2")

// A frame is one with its head, or several in a row. The methods speak of the first.
type frame []byte

// spares has used frames of the two sizes in which clients send large bodies. Those would be a quarter of a gateway's garbage.
var spares = map[int]*sync.Pool{leastFrame: {}, 2 * leastFrame: {}}

// newFrame returns one whose bytes must all be written.
func newFrame(length int) frame {
	if pool := spares[length]; pool != nil {
		if f, ok := pool.Get().(*frame); ok {
			return *f
		}
	}
	return make(frame, headSize+length)
}

// recycle is for frames that will not be used again.
func (f frame) recycle() {
	if pool := spares[len(f)-headSize]; pool != nil {
		pool.Put(new(f))
	}
}

func (f frame) length() int        { return int(f[0])<<16 | int(f[1])<<8 | int(f[2]) }
func (f frame) kind() byte         { return f[3] }
func (f frame) has(flag byte) bool { return f[4]&flag != 0 }
func (f frame) stream() uint32     { return binary.BigEndian.Uint32(f[5:]) &^ (1 << 31) }
func (f frame) label(id uint32)    { binary.BigEndian.PutUint32(f[5:], id) }
func (f frame) rest() frame        { return f[headSize+f.length():] }

func (f frame) isLast() bool {
	return (f.kind() == typeData || f.kind() == typeHeaders) && f.has(endsStream)
}

// content is the payload without its padding and priority.
func (f frame) content() ([]byte, error) {
	payload, from, padding := f[headSize:][:f.length()], 0, 0
	if f.kind() != typeContinuation && f.has(isPadded) {
		if from = 1; len(payload) > 0 {
			padding = int(payload[0])
		}
	}
	if f.kind() == typeHeaders && f.has(hasPriority) {
		from += prioritySize
	}
	if from+padding > len(payload) {
		return nil, errMalformed
	}
	return payload[from : len(payload)-padding], nil
}

func appendFrame(to frame, kind, flags byte, payload []byte) frame {
	size := len(payload)
	return append(append(to, byte(size>>16), byte(size>>8), byte(size), kind, flags, 0, 0, 0, 0), payload...)
}

// appendHeaders adds the frames that carry a block of headers.
func appendHeaders(to frame, block []byte, flags byte) frame {
	kind := byte(typeHeaders)
	for ; len(block) > leastFrame; block = block[leastFrame:] {
		to, kind, flags = appendFrame(to, kind, flags, block[:leastFrame]), typeContinuation, 0
	}
	return appendFrame(slices.Grow(to, headSize+len(block)), kind, flags|endsHeaders, block)
}

// appendField adds a header as a plain literal. That refers to no other, so blocks can be decoded in any order.
func appendField(block []byte, field hpack.HeaderField) []byte {
	const longest = 127
	block = append(block, 0)
	for _, text := range [...]string{field.Name, field.Value} {
		if block = append(block, byte(min(len(text), longest))); len(text) >= longest {
			block = binary.AppendUvarint(block, uint64(len(text)-longest))
		}
		block = append(block, text...)
	}
	return block
}
