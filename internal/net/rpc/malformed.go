package rpc

// Connect's own refusal of a message that does not decode names no reason.

import (
	"context"
	"encoding/base64"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

func undecodable(err error) error {
	return api.Refuse(api.Reason_REASON_MALFORMED, "the request does not decode: %v", err)
}

// GiveQuery is [Give] for a GET, which has its message in its query. Its memory has been charged.
func GiveQuery(r *http.Request) (_ *http.Request, err error) {
	query := r.URL.Query()
	body := given{data: []byte(query.Get("message")), isJSON: query.Get("encoding") != codec{}.Name(), charge: func(int) error { return nil }}
	if len(body.data) == 0 {
		return r, nil
	}
	if query.Get("base64") == "1" {
		if body.data, err = base64.RawURLEncoding.DecodeString(strings.TrimRight(query.Get("message"), "=")); err != nil {
			return r, undecodable(err)
		}
	}
	query.Del("base64")
	if query.Set("message", ""); body.isJSON {
		query.Set("message", "{}")
	}
	r = r.Clone(context.WithValue(r.Context(), bodyKey{}, body))
	r.URL.RawQuery = query.Encode()
	return r, nil
}

// A namingConn is a handler's stream.
type namingConn struct {
	connect.StreamingHandlerConn
	// ctx may have the body, from [GiveStream].
	ctx context.Context
}

func (c namingConn) Receive(message any) error {
	err := c.StreamingHandlerConn.Receive(message)
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return undecodable(err)
	}
	if body, ok := c.ctx.Value(bodyKey{}).(given); ok && err == nil {
		return body.decode(message.(proto.Message))
	}
	return err
}
