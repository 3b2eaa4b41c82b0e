// Package rpc holds the Connect settings that all of our clients and servers
// share. With them a handler may return an *api.Refusal, and every error that
// a client gets has one in its chain.
package rpc

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// MaxLaterBalances bounds [api.GetAccountResponse.Later].
const MaxLaterBalances = 100

// MaxMessageSize bounds every message but one.
const MaxMessageSize = records.MaxMessage

// MaxWorkSize bounds that one. A lasting dealing may all but fill a message, and its carrier adds the key part and the boxes' words.
const MaxWorkSize = MaxMessageSize + 64<<10

// LargeBody is the size beyond which a request, such as a dealing, is sent only once
// the server is ready to read it. That costs a round trip, and makes a refusal or a wait free.
const LargeBody = 256 << 10

// DefaultKeepalive is how often a watch speaks when it has no news, unless it is asked otherwise.
const DefaultKeepalive = 2 * time.Second

// PulsePath takes the heartbeats of an operator that is present, for a third of the cost of a write each. The operator is
// known by its TLS key. The body declares PulsesPerCall bytes, sent one at a time: each is the latest edition that it
// can run, and is answered with an api.Outcome after its length as a varint. The reply ends if a write is needed.
const PulsePath, PulsesPerCall = "/pulse", 256

// BulkyProcedures are the ledger's calls whose replies may be megabytes.
var BulkyProcedures = []string{
	apiconnect.LedgerServiceGetBlobsProcedure, apiconnect.LedgerServiceGetSlicesProcedure, apiconnect.LedgerServiceGetLeavesProcedure,
	apiconnect.LedgerServiceListJobsProcedure, apiconnect.LedgerServiceListBatchesProcedure, apiconnect.LedgerServiceListOperatorsProcedure,
	apiconnect.LedgerServiceListRowsProcedure, apiconnect.LedgerServiceGetRollProcedure, apiconnect.LedgerServiceGetReleaseProcedure,
}

// IsProcedure reports whether a path is under one of the ledger's services.
func IsProcedure(path string) bool {
	return strings.HasPrefix(path, "/"+apiconnect.LedgerServiceName+"/") || strings.HasPrefix(path, "/"+apiconnect.IntakeServiceName+"/") ||
		strings.HasPrefix(path, "/"+apiconnect.WorkIntakeServiceName+"/")
}

// ClientOptions returns the options for every client. Nearly all of our bytes
// are random, so compression is off: it only costs time.
func ClientOptions() connect.ClientOption {
	return connect.WithClientOptions(
		connect.WithReadMaxBytes(MaxMessageSize),
		connect.WithCodec(codec{}),
		connect.WithAcceptCompression("gzip", nil, nil),
		connect.WithInterceptors(translator(Refusal), connect.UnaryInterceptorFunc(carryNotice), connect.UnaryInterceptorFunc(carryVoter)),
	)
}

// HandlerOptions returns the options for every handler.
func HandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(MaxMessageSize),
		connect.WithCodec(codec{}),
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(translator(Error), connect.UnaryInterceptorFunc(fillFromBody), connect.UnaryInterceptorFunc(carryNotice), connect.UnaryInterceptorFunc(carryVoter)),
	)
}

// Refusal returns a client's error as an *api.Refusal. A failure that the
// server did not name, such as a timeout or a broken connection, is Unavailable.
// Unary calls do this by themselves; call it on a stream's Err.
func Refusal(err error) error {
	if err == nil || api.ReasonOf(err) != api.Reason_REASON_UNSPECIFIED {
		return err
	}
	if refusal, ok := Named(err); ok {
		return refusal
	}
	reason := api.Reason_REASON_UNAVAILABLE
	switch code := connect.CodeOf(err); {
	case code == connect.CodeResourceExhausted && connect.IsWireError(err):
		reason = api.Reason_REASON_TOO_LARGE // our own overload is always named
	case code == connect.CodeInvalidArgument && connect.IsWireError(err):
		reason = api.Reason_REASON_MALFORMED
	}
	// The reason would otherwise be followed by Connect's word for the same thing.
	return unnamed{api.Refuse(reason, "%s", strings.TrimPrefix(err.Error(), "unavailable: ")), err}
}

// Named returns the refusal that a server sent with an error, if it sent one.
func Named(err error) (*api.Refusal, bool) {
	sent, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil, false
	}
	for _, detail := range sent.Details() {
		value, _ := detail.Value()
		if refusal, ok := value.(*api.Refusal); ok && refusal.Reason != api.Reason_REASON_UNSPECIFIED {
			return refusal, true
		}
	}
	return nil, false
}

// unnamed gives a transport's error a reason, and keeps the cause for errors.Is.
type unnamed struct {
	*api.Refusal
	cause error
}

func (u unnamed) Unwrap() []error { return []error{u.Refusal, u.cause} }

// Error returns a handler's error as it goes on the wire.
func Error(err error) error {
	if err == nil {
		return nil
	}
	refusal := refusalOf(err)
	sent := connect.NewError(code(refusal.Reason), errors.New(refusal.Error()))
	if detail, err := connect.NewErrorDetail(refusal); err == nil {
		sent.AddDetail(detail)
	}
	if refusal.Reason == api.Reason_REASON_OVERLOADED {
		seconds := 1
		if timed, ok := errors.AsType[timedError](err); ok {
			seconds = timed.RetryAfter()
		}
		sent.Meta().Set("Retry-After", strconv.Itoa(seconds))
	}
	return sent
}

// A timedError knows after how many seconds it is worth trying again.
type timedError interface {
	error
	RetryAfter() int
}

// refusalOf names a handler's error, if it has no name.
func refusalOf(err error) *api.Refusal {
	refusal, ok := errors.AsType[*api.Refusal](err)
	if !ok {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "%v", err)
	}
	return refusal
}

// Refuse sends an error from outside a Connect handler, in the request's protocol.
func Refuse(w http.ResponseWriter, r *http.Request, err error) {
	connect.NewErrorWriter().Write(w, r, Error(err)) // fails only if the caller has gone
}

func code(reason api.Reason) connect.Code {
	switch reason {
	case api.Reason_REASON_UNAVAILABLE:
		return connect.CodeUnavailable
	case api.Reason_REASON_OVERLOADED:
		return connect.CodeResourceExhausted
	case api.Reason_REASON_NOT_FOUND, api.Reason_REASON_GONE:
		return connect.CodeNotFound
	case api.Reason_REASON_BAD_SIGNATURE, api.Reason_REASON_NOT_ALLOWED, api.Reason_REASON_INELIGIBLE:
		return connect.CodePermissionDenied
	case api.Reason_REASON_DUPLICATE, api.Reason_REASON_ALREADY_VOTED:
		return connect.CodeAlreadyExists
	case api.Reason_REASON_EXPIRED, api.Reason_REASON_INSUFFICIENT_FUNDS, api.Reason_REASON_TOO_EARLY,
		api.Reason_REASON_TOO_LATE, api.Reason_REASON_OVER_WEIGHT, api.Reason_REASON_NOT_COUNTED, api.Reason_REASON_REVOKED,
		api.Reason_REASON_UNDERPAID, api.Reason_REASON_NETWORK_FULL:
		return connect.CodeFailedPrecondition
	default:
		return connect.CodeInvalidArgument
	}
}

// translator is an interceptor that maps errors, and leaves nil alone.
type translator func(error) error

func (translate translator) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, translate(err)
	}
}

func (translate translator) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return translate(next(ctx, namingConn{conn, ctx}))
	}
}

func (translator) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
