package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/bits"
	"net"
	"net/http"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorumglass/quorumglass/api"
)

// Left to themselves, Connect and protobuf copy a request's bytes once for each
// server that it goes to and twice more on arrival, into fresh memory. This file
// spares bulky requests that. What goes over the wire is the same, so either
// end works without the other.

type attachmentKey struct{}

// Attach adds values to a repeated bytes field of each unary request that an
// [Attaching] client sends with the returned context. They are sent from where
// they lie, and must never change again.
func Attach(ctx context.Context, field protoreflect.FieldDescriptor, values [][]byte) context.Context {
	var encoded net.Buffers
	for _, value := range values {
		header := protowire.AppendTag(nil, field.Number(), protowire.BytesType)
		encoded = append(encoded, protowire.AppendVarint(header, uint64(len(value))), value)
	}
	return context.WithValue(ctx, attachmentKey{}, encoded)
}

// Attaching is a client that honours [Attach].
type Attaching struct{ Client connect.HTTPClient }

// Do relies on a rule of protobuf: encodings that are joined decode as one message.
func (a Attaching) Do(request *http.Request) (*http.Response, error) {
	attached, _ := request.Context().Value(attachmentKey{}).(net.Buffers)
	if len(attached) == 0 {
		return a.Client.Do(request)
	}
	var message bytes.Buffer
	if request.Body != nil {
		defer request.Body.Close()
		if _, err := message.ReadFrom(request.Body); err != nil {
			return nil, err
		}
	}
	parts := append(net.Buffers{message.Bytes()}, attached...)
	whole := request.WithContext(request.Context())
	whole.ContentLength = 0
	for _, part := range parts {
		whole.ContentLength += int64(len(part))
	}
	whole.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(new(slices.Clone(parts))), nil }
	whole.Body, _ = whole.GetBody()
	return a.Client.Do(whole)
}

type bodyKey struct{}

// A body is a request's encoding, which its decoded form may point into.
type body struct {
	data []byte
	lent bool
}

// IsPlain reports whether a unary request is binary, uncompressed, and of a
// declared length within the limit.
func IsPlain(r *http.Request) bool {
	plain := r.Header.Get("Content-Type") == "application/proto" && r.Header.Get("Content-Encoding") == ""
	return plain && r.ContentLength > 0 && r.ContentLength <= MaxMessageSize
}

// Give returns a plain request whose body has been read into data, such that its
// own bytes fields will point into that. The method may keep them. It must have
// been set up with [HandlerOptions].
func Give(r *http.Request, data []byte) *http.Request { return withBody(r, body{data: data}) }

// withBody has Connect decode an empty message, which fillFromBody completes.
func withBody(r *http.Request, b body) *http.Request {
	r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, b))
	r.Body = http.NoBody
	return r
}

var loans = sync.Pool{New: func() any { return new([]byte) }}

// Lend reads each binary request of a unary method into a buffer that later
// requests will use again, and makes the request's repeated bytes fields point
// into it. The method must keep none of them after it returns, and must have
// been set up with [HandlerOptions].
//
// The buffer is up to twice as large as the caller announces, so admit the caller first.
func Lend(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !IsPlain(r) {
			next.ServeHTTP(w, r)
			return
		}
		buffer := loans.Get().(*[]byte)
		defer loans.Put(buffer)
		if int64(cap(*buffer)) < r.ContentLength {
			// Rounded up, lest every slightly larger request need a new one.
			*buffer = make([]byte, 1<<bits.Len64(uint64(r.ContentLength-1)))
		}
		*buffer = (*buffer)[:r.ContentLength]
		if _, err := io.ReadFull(r.Body, *buffer); err != nil {
			Refuse(w, r, err)
			return
		}
		next.ServeHTTP(w, withBody(r, body{data: *buffer, lent: true}))
	})
}

func fillFromBody(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if b, ok := ctx.Value(bodyKey{}).(body); ok {
			if err := unmarshalInPlace(b, request.Any().(proto.Message)); err != nil {
				return nil, api.Refuse(api.Reason_REASON_MALFORMED, "the request does not decode: %v", err)
			}
		}
		return next(ctx, request)
	}
}

// maxFields keeps a request of millions of empty values from costing far more
// memory than it was charged for.
const maxFields = 1024

// unmarshalInPlace is [proto.Unmarshal], except that the values of m's own
// bytes fields alias the body: only the repeated ones, if that is lent.
func unmarshalInPlace(b body, m proto.Message) error {
	data, message := b.data, m.ProtoReflect()
	var others []byte
	for count := 0; len(data) > 0; count++ {
		if count == maxFields {
			return errors.New("it has too many fields")
		}
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		field := message.Descriptor().Fields().ByNumber(number)
		isBytes := field != nil && field.Kind() == protoreflect.BytesKind && wireType == protowire.BytesType
		switch {
		case isBytes && field.IsList():
			message.Mutable(field).List().Append(bytesValue(data))
		case isBytes && !b.lent && field.ContainingOneof() == nil:
			message.Set(field, bytesValue(data))
		default:
			others = append(others, data[:size]...)
		}
		data = data[size:]
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(others, m)
}

// bytesValue returns the contents of the well-formed bytes field that data begins with.
func bytesValue(data []byte) protoreflect.Value {
	_, _, tagSize := protowire.ConsumeTag(data)
	value, _ := protowire.ConsumeBytes(data[tagSize:])
	return protoreflect.ValueOfBytes(slices.Clip(value))
}
