package siding

// The way from the server back to the client.

import (
	"encoding/binary"
	"slices"
)

// An output is where the server's writes have got to. They can end anywhere in a frame.
type output struct {
	// head has what has come of a frame's head, and of what follows that is rewritten too: a GOAWAY's stream, or all settings.
	head frame
	// left is what remains of the frame after that, and isDropped says that the client is not to have it.
	left      int
	isDropped bool
	// continued is the client's stream of the latest headers.
	continued uint32
}

func (o *output) lacking() int {
	switch lacking := headSize - len(o.head); {
	case lacking <= 0 && o.head.kind() == typeGoAway:
		return lacking + idSize
	case lacking <= 0 && o.head.kind() == typeSettings:
		return lacking + o.head.length()
	default:
		return lacking
	}
}

// ServerStreams is the limit that a server needs for its clients to be told that they may have so many streams open.
// A stub can pass the resets that made room for it, and one that was hung up on is served when another has its place.
func ServerStreams(clients int) int { return 2*clients + 1 }

// lowerStreams undoes [ServerStreams] in the server's settings.
func lowerStreams(settings []byte) {
	for setting := range slices.Chunk(settings, settingSize) {
		if binary.BigEndian.Uint16(setting) == settingStreams {
			binary.BigEndian.PutUint32(setting[2:], (binary.BigEndian.Uint32(setting[2:])-1)/2)
		}
	}
}

// Relabel appends what the client is to be sent for some bytes that the server has written.
func (s *Sorter) Relabel(to, written []byte) []byte {
	for o := &s.out; len(written) > 0; {
		if n := min(o.left, len(written)); n > 0 {
			if !o.isDropped {
				to = append(to, written[:n]...)
			}
			o.left, written = o.left-n, written[n:]
			continue
		}
		n := min(o.lacking(), len(written))
		if o.head, written = append(o.head, written[:n]...), written[n:]; o.lacking() > 0 {
			continue
		}
		if o.isDropped = !s.relabelHead(o.head); !o.isDropped {
			to = append(to, o.head...)
		}
		o.left, o.head = headSize+o.head.length()-len(o.head), o.head[:0]
	}
	return to
}

// relabelHead reports whether the frame is to be sent.
func (s *Sorter) relabelHead(head frame) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch st, kind := s.byServer[head.stream()], head.kind(); {
	case kind == typeGoAway: // the client may send again what is above this, so it must cover all that the server may have acted on
		binary.BigEndian.PutUint32(head[headSize:], s.highest)
	case kind == typeSettings:
		lowerStreams(head[headSize:])
	case head.stream() == 0:
	case kind == typeContinuation:
		head.label(s.out.continued)
	case st != nil:
		head.label(st.clients)
		if st.answered = st.answered || head.isLast(); kind == typeReset || (st.asked && st.answered) {
			s.forget(st)
		}
	case kind == typeHeaders || kind == typeData:
		// It crossed the client's reset. The client must still count it, and ignores it on any stream that it has reset.
		head.label(s.lastReset)
	default:
		return false
	}
	if head.kind() == typeHeaders {
		s.out.continued = head.stream()
	}
	return true
}
