package rpc

import (
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// codec takes the place of Connect's own for protobuf, so that lists are bounded
// before they are decoded. Connect gives it nothing but our own messages.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

// MarshalAppend lets Connect use its pooled buffers.
func (codec) MarshalAppend(buffer []byte, m any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, m.(proto.Message))
}

func (codec) Unmarshal(data []byte, m any) error { return wire.Unmarshal(data, m.(proto.Message)) }

// jsonCodec takes the place of Connect's own for JSON, which would have keys in base64.
// Connect knows it by two names, and this is one of them.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(m any) ([]byte, error) { return api.ToJSON(m.(proto.Message), "") }

func (jsonCodec) Unmarshal(data []byte, m any) error {
	return api.FromLaterJSON(data, m.(proto.Message))
}
