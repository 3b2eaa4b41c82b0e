package rpc

import (
	"context"

	"connectrpc.com/connect"
)

// noticeHeader is not a field of the requests, since gateways of version 3.0 would refuse that.
const noticeHeader = "Quorumglass-Notice"

// noticeParameter says the same in a URL. It is for browsers, which gateways of version 3.1 do not let send the header.
const noticeParameter = "notice"

type noticeKey struct{}

// WithNotice marks the calls of a voter who is sending a stub or a notice. That gets their ticket, so no result need warn if the calls fail.
func WithNotice(ctx context.Context) context.Context {
	return context.WithValue(ctx, noticeKey{}, true)
}

// HasNotice reports whether a call has that mark, at either end.
func HasNotice(ctx context.Context) bool { return ctx.Value(noticeKey{}) != nil }

func carryNotice(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if request.Header().Get(noticeHeader) != "" || request.Peer().Query.Has(noticeParameter) {
			ctx = WithNotice(ctx)
		} else if HasNotice(ctx) {
			request.Header().Set(noticeHeader, "given")
		}
		return next(ctx, request)
	}
}
