package rpc

// A message that goes to several servers would be copied into fresh memory for each. This file spares its bulk that.

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

type attachedKey struct{}

// Attach returns a context whose unary request also has some values, as a repeated field of bytes. Its client must call [SendAttached].
func Attach(ctx context.Context, field protowire.Number, values [][]byte) context.Context {
	parts := make([][]byte, 0, 2*len(values))
	for _, value := range values {
		parts = append(parts, protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(len(value))), value)
	}
	return context.WithValue(ctx, attachedKey{}, parts)
}

// SendAttached makes what is attached the end of a request's body. Joined encodings decode as one.
func SendAttached(r *http.Request) error {
	attached, _ := r.Context().Value(attachedKey{}).([][]byte)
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
	parts := slices.Concat([][]byte{front}, attached)
	r.ContentLength = 0
	for _, part := range parts {
		r.ContentLength += int64(len(part))
	}
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(new(net.Buffers(slices.Clone(parts)))), nil }
	r.Body, _ = r.GetBody()
	return nil
}
