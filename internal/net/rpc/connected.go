package rpc

import (
	"context"
	"net/http/httptrace"
)

// OnConnected returns a context whose requests call connected, perhaps often, once the server's machine has taken
// their connection. Its kernel does that however busy it is, so a machine that has not is most likely off.
func OnConnected(ctx context.Context, connected func()) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{TLSHandshakeStart: connected, GotConn: func(httptrace.GotConnInfo) { connected() }})
}
