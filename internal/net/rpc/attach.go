package rpc

// A message would be copied into fresh memory for each server that it goes to. This file spares its bulk that.

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

type attachedKey struct{}

// An Encoding is some fields of a message, in parts that may be shared.
type Encoding [][]byte

// Field returns the encoding of a field whose value is bytes or a message, given in parts.
func Field(number protowire.Number, value ...[]byte) Encoding {
	head := protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.BytesType), uint64(Encoding(value).size()))
	return append(Encoding{head}, value...)
}

func (e Encoding) size() (bytes int) {
	for _, part := range e {
		bytes += len(part)
	}
	return bytes
}

// Attach returns a context whose call's one request also has some fields. Its client must call [SendAttached].
func Attach(ctx context.Context, fields Encoding) context.Context {
	return context.WithValue(ctx, attachedKey{}, fields)
}

// SendAttached makes what is attached the end of a request's body. Joined encodings decode as one.
func SendAttached(r *http.Request) error {
	attached, _ := r.Context().Value(attachedKey{}).(Encoding)
	if len(attached) == 0 {
		return nil
	}
	var front []byte
	if r.Body != nil {
		defer r.Body.Close()
		var err error
		if front, err = io.ReadAll(r.Body); err != nil {
			return err
		}
	}
	parts := slices.Concat(Encoding{front}, attached)
	r.ContentLength = int64(parts.size())
	if r.Header.Get("Content-Type") == streamType {
		binary.BigEndian.PutUint32(front[1:], uint32(parts.size()-envelopeSize))
	}
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(new(net.Buffers(slices.Clone(parts)))), nil }
	r.Body, _ = r.GetBody()
	return nil
}
