package rpc

import (
	"context"
	"strconv"

	"connectrpc.com/connect"
)

// voterHeader carries the mark of [ForVoter]. Like a notice's, it is no field of the requests, so older gateways pass over it.
const voterHeader = "Quorumglass-Voter-Of"

type voterKey struct{}

// ForVoter marks the calls that a member of a roll makes before they can ask for a ticket.
// If the network fails to answer one near a close, the result warns.
func ForVoter(ctx context.Context, roll uint64) context.Context {
	return context.WithValue(ctx, voterKey{}, roll)
}

// VoterOf returns the roll in a call's mark, at either end, or zero.
func VoterOf(ctx context.Context) uint64 {
	roll, _ := ctx.Value(voterKey{}).(uint64)
	return roll
}

func carryVoter(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if !request.Spec().IsClient {
			if roll, err := strconv.ParseUint(request.Header().Get(voterHeader), 10, 64); err == nil {
				ctx = ForVoter(ctx, roll)
			}
		} else if roll := VoterOf(ctx); roll != 0 {
			request.Header().Set(voterHeader, strconv.FormatUint(roll, 10))
		}
		return next(ctx, request)
	}
}
