package gateway

import (
	"context"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// tidying leaves only the replicas' signatures under an answer's checkpoints. One replica
// could add a line that a client's stricter reader refuses, and the client would blame this gateway.
func tidying[Request, Response any](g *gateway, call procedure[Request, Response]) procedure[Request, Response] {
	return func(ctx context.Context, request *Request) (*Response, error) {
		response, err := call(ctx, request)
		if err == nil {
			g.tidy(any(response).(proto.Message).ProtoReflect())
		}
		return response, err
	}
}

// tidy passes over lists, since none has a checkpoint.
func (g *gateway) tidy(m protoreflect.Message) {
	for field, value := range m.Range {
		switch {
		case field.IsList() || field.IsMap():
		case field.Kind() == protoreflect.MessageKind:
			g.tidy(value.Message())
		case field.Kind() == protoreflect.StringKind && field.Name() == "checkpoint":
			if tidied := g.network.Tidy(value.String()); tidied != value.String() {
				m.Set(field, protoreflect.ValueOfString(tidied))
			}
		}
	}
}
