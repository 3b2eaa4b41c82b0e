package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// Left to themselves, Connect and protobuf copy a request's bytes twice on
// arrival, into fresh memory. This file spares bulky requests that.

type bodyKey struct{}

type given struct {
	data   []byte
	charge func(bytes int) error
	isJSON bool
}

// IsPlain reports whether a unary request is in its body, binary and uncompressed.
func IsPlain(r *http.Request) bool {
	return r.Method == http.MethodPost && r.Header.Get("Content-Type") == "application/proto" && r.Header.Get("Content-Encoding") == ""
}

// Give returns a plain request whose body has been read into data, such that its
// own bytes fields will point into that. The method may keep them. It must have
// been set up with [HandlerOptions]. Before it is decoded, charge is asked for the memory.
func Give(r *http.Request, data []byte, charge func(bytes int) error) *http.Request {
	// Connect decodes an empty message, which fillFromBody completes.
	r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, given{data: data, charge: charge}))
	r.Body = http.NoBody
	return r
}

// streamType is the content type of a stream, and envelopeSize that of the flags and the length before each of its messages.
const streamType, envelopeSize = "application/connect+proto", 5

// IsPlainStream is [IsPlain] for the whole body of a call that has one request and a stream of answers.
func IsPlainStream(r *http.Request, body []byte) bool {
	return r.Method == http.MethodPost && r.Header.Get("Content-Type") == streamType &&
		len(body) >= envelopeSize && body[0] == 0 && int64(binary.BigEndian.Uint32(body[1:])) == int64(len(body)-envelopeSize)
}

// GiveStream is [Give] for such a call.
func GiveStream(r *http.Request, body []byte, charge func(bytes int) error) *http.Request {
	r = Give(r, body[envelopeSize:], charge)
	r.Body = io.NopCloser(bytes.NewReader(make([]byte, envelopeSize)))
	return r
}

// IsJSON is [IsPlain] for JSON.
func IsJSON(r *http.Request) bool {
	return r.Method == http.MethodPost && strings.HasPrefix(r.Header.Get("Content-Type"), "application/json") && r.Header.Get("Content-Encoding") == ""
}

// GiveJSON is [Give] for JSON, whose memory has been charged. Connect's own refusal of bad JSON would name no reason.
func GiveJSON(r *http.Request, data []byte) *http.Request {
	r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, given{data: data, isJSON: true}))
	r.Body = io.NopCloser(strings.NewReader("{}"))
	return r
}

func fillFromBody(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if body, ok := ctx.Value(bodyKey{}).(given); ok {
			if err := body.decode(request.Any().(proto.Message)); err != nil {
				return nil, err
			}
		}
		return next(ctx, request)
	}
}

func (g given) decode(m proto.Message) (err error) {
	var size int
	if g.isJSON {
		err = api.FromLaterJSON(g.data, m)
	} else if size, err = wire.Measure(g.data, m); err == nil {
		if refusal := g.charge(size); refusal != nil {
			return refusal
		}
		err = unmarshalInPlace(g.data, m)
	}
	if err != nil {
		return undecodable(err)
	}
	return nil
}

// isBulky picks out the entries of lists that have a request's bulk.
func isBulky(entry protoreflect.MessageDescriptor) bool {
	return entry != nil && (entry.FullName() == "quorumglass.v1.StoreWorkRequest.Piece" || entry.FullName() == "quorumglass.v1.SubmitTotalRequest")
}

// unmarshalInPlace is [proto.Unmarshal], except that the values of m's own
// bytes fields alias data, and so do those of an entry that [isBulky].
func unmarshalInPlace(data []byte, m proto.Message) error {
	message := m.ProtoReflect()
	var others []byte
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		field := message.Descriptor().Fields().ByNumber(number)
		isBytes := field != nil && field.Kind() == protoreflect.BytesKind && wireType == protowire.BytesType
		switch {
		case isBytes && field.IsList():
			message.Mutable(field).List().Append(bytesValue(data))
		case isBytes && field.ContainingOneof() == nil:
			message.Set(field, bytesValue(data))
		case field != nil && field.IsList() && isBulky(field.Message()) && wireType == protowire.BytesType:
			if err := unmarshalInPlace(bytesValue(data).Bytes(), message.Mutable(field).List().AppendMutable().Message().Interface()); err != nil {
				return err
			}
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
