// Package cost charges a replica's callers for the work that their replies do not show, and has them take turns at it.
package cost

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
)

// A rate is in bytes of reply. These put work that no reply shows in the same unit, at
// about 64 MiB to a second of one processor.
const (
	// PerKey is for a look-up in the database.
	PerKey = 256
	// PerRow is for the next key of a scan.
	PerRow = 16
	// PerOpenJob is for a pass over the open polls, in memory.
	PerOpenJob = 32
	// PerMessage is for each message of a watch, and PerCheck for a signature or a stored batch.
	PerMessage, PerCheck = 2 << 10, 4 << 10
	// PerQuote is for working out a poll's parameters, and perSpecByte for checking the dearest questions, which have many categories.
	PerQuote, perSpecByte = 4 * limit.PerRequest, 8
	// PerRowProof is for hashing the rows of one leaf, and PerTurn for each turn that is read in a scan.
	PerRowProof, PerTurn = 2 * PerCheck, PerKey / 8
	// A byte that is read in bulk costs a sixteenth, and one that is decoded a half.
	ReadsPerByte, decodesPerByte = 16, 2
)

// Of charges a request for work whose cost is known beforehand. Unless that is no more
// than any request pays for, the work waits for its caller's turn.
func Of[T any](ctx context.Context, price int, work func() (T, error)) (T, error) {
	charged := func() (T, error) {
		limit.Work(ctx, price)
		return work()
	}
	if price <= limit.PerRequest {
		return charged()
	}
	return limit.InTurn(ctx, charged)
}

// How many keys a scan may read: what any request pays for, and some tens of milliseconds' worth.
const ShortScan, LongScan = limit.PerRequest / PerKey, 4096

// OfScan charges a request for what a scan has passed over. A long one waits for its caller's turn.
func OfScan[T any](ctx context.Context, most int, scan func(*state.Effort) (T, error)) (T, error) {
	charged := func() (T, error) {
		effort := state.Effort{Most: most}
		defer func() { limit.Work(ctx, PerKey*effort.Keys+effort.Bytes/decodesPerByte) }()
		return scan(&effort)
	}
	if most <= ShortScan {
		return charged()
	}
	return limit.InTurn(ctx, charged)
}

// OfQuote is for judging a request.
func OfQuote(spec *api.JobSpec) int { return PerQuote + perSpecByte*proto.Size(spec) }

// OfDealings is a [verify.Payer].
func OfDealings(ctx context.Context, read func() (bytes int, err error)) error {
	_, err := limit.InTurn(ctx, func() (any, error) {
		bytes, err := read()
		limit.Work(ctx, bytes/ReadsPerByte)
		return nil, err
	})
	return err
}
