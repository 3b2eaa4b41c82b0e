package ledger

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// A rate is in bytes of reply. These put work that no reply shows in the same unit, at
// about 64 MiB to a second of one processor.
const (
	// perKey is for a look-up in the database.
	perKey = 256
	// perRow is for the next key of a scan.
	perRow = 16
	// perOpenJob is for a pass over the open polls, in memory.
	perOpenJob = 32
	// perMessage is for each message of a watch, and perCheck for a signature or a stored batch.
	perMessage, perCheck = 2 << 10, 4 << 10
	// perQuote is for working out a poll's parameters, and perSpecByte for checking the dearest questions, which have many categories.
	perQuote, perSpecByte = 4 * limit.PerRequest, 8
	// A byte that is read in bulk costs a sixteenth, and one that is decoded a half.
	readsPerByte, decodesPerByte = 16, 2
)

// costly charges a request for work whose cost is known beforehand. Unless that is no more
// than any request pays for, the work waits for its caller's turn.
func costly[T any](ctx context.Context, cost int, work func() (T, error)) (T, error) {
	charged := func() (T, error) {
		limit.Work(ctx, cost)
		return work()
	}
	if cost <= limit.PerRequest {
		return charged()
	}
	return limit.InTurn(ctx, charged)
}

// How many keys a scan may read: what any request pays for, and some tens of milliseconds' worth.
const shortScan, longScan = limit.PerRequest / perKey, 4096

// scanning charges a request for what a scan has passed over. A long one waits for its caller's turn.
func scanning[T any](ctx context.Context, most int, scan func(*state.Effort) (T, error)) (T, error) {
	charged := func() (T, error) {
		effort := state.Effort{Most: most}
		defer func() { limit.Work(ctx, perKey*effort.Keys+effort.Bytes/decodesPerByte) }()
		return scan(&effort)
	}
	if most <= shortScan {
		return charged()
	}
	return limit.InTurn(ctx, charged)
}

// revocationCost covers looking each serial up, with the leaf that revoked it, once the poll has ended.
func (n *node) revocationCost(revoke *api.Revoke) int {
	job := revoke.GetJob()
	if job == 0 || job > n.state.Summary().Jobs || n.state.Hub().Open(job).Job != nil {
		return 0
	}
	return 2 * perKey * min(len(revoke.Serials), rules.MaxRevoked)
}

// quoteCost also covers the pass that looks for room among the open polls.
func (n *node) quoteCost(spec *api.JobSpec) int {
	return perQuote + perSpecByte*proto.Size(spec) + perKey*n.state.Summary().OpenJobs
}

// checkCost covers what the rules do to judge a write, where that is much.
func (n *node) checkCost(w *api.Write) int {
	if w.GetRequest() == nil {
		return 0
	}
	return n.quoteCost(w.GetRequest())
}
