package cosign

import (
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/cryptobyte"

	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
)

// On the wire a message is a 16-bit count and that many heads, each with the
// sender's signature. If it has a checkpoint, that head follows, and then for each
// replica a length byte and its signature. A head is a 64-bit size and a root.

var errMalformed = errors.New("the message is malformed")

// Encode returns m as it is sent.
func (m Message) Encode() []byte {
	data := binary.BigEndian.AppendUint16(nil, uint16(len(m.Signatures)))
	for _, signature := range m.Signatures {
		data = append(appendHead(data, signature.Head), signature.Bytes...)
	}
	if m.Latest == nil {
		return data
	}
	data = appendHead(data, m.Latest.Head)
	for _, signature := range m.Latest.Signatures {
		data = append(append(data, byte(len(signature))), signature...)
	}
	return data
}

func appendHead(data []byte, head Head) []byte {
	return append(binary.BigEndian.AppendUint64(data, uint64(head.N)), head.Hash[:]...)
}

// Decode reads a message of a network of so many replicas. The result shares data's memory.
func Decode(data []byte, replicas int) (m Message, err error) {
	in := cryptobyte.String(data)
	var count uint16
	if !in.ReadUint16(&count) || count > window {
		return Message{}, errMalformed
	}
	m.Signatures = make([]Signature, count)
	for i := range m.Signatures {
		signature := &m.Signatures[i]
		if !readHead(&in, &signature.Head) || !in.ReadBytes(&signature.Bytes, checkpoint.SignatureSize) {
			return Message{}, errMalformed
		}
	}
	if in.Empty() {
		return m, nil
	}
	m.Latest = &Checkpoint{Signatures: make([][]byte, replicas)}
	if !readCheckpoint(&in, m.Latest) || !in.Empty() {
		return Message{}, errMalformed
	}
	return m, nil
}

func readCheckpoint(in *cryptobyte.String, c *Checkpoint) bool {
	if !readHead(in, &c.Head) {
		return false
	}
	for i := range c.Signatures {
		var signature cryptobyte.String
		if !in.ReadUint8LengthPrefixed(&signature) {
			return false
		}
		if !signature.Empty() {
			c.Signatures[i] = signature
		}
	}
	return true
}

func readHead(in *cryptobyte.String, head *Head) bool {
	var size uint64
	ok := in.ReadUint64(&size) && in.CopyBytes(head.Hash[:])
	head.N = int64(size)
	return ok && head.N >= 0
}
