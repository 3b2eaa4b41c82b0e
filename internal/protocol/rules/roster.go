package rules

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// The roster keeps up with the operators' records, so that no command has to
// go through them all.
type roster struct {
	count, away int // of those that have not left
	outdated    int // of those that are not away either: they are not known to run edition 5

	// lossMs is the time of the last loss. Of the stake that is present, renewed has made a key since.
	lossMs           int64
	present, renewed uint64

	// entries is the registry that a request would get now.
	entries []*api.Registry_Entry
	// frozen is a copy of entries that requests share until entries change.
	// Quotes make it too, and may run side by side.
	frozen atomic.Pointer[frozenRegistry]

	// idleLeavers are leaving and sit on no committee.
	idleLeavers map[key]struct{}
	// Before nextExpiryMs, none of them is freed by the end of a retention.
	nextExpiryMs int64
	// Before nextDormantMs, nobody has been away for long enough to leave the registry.
	nextDormantMs int64
	// vetted says that everybody whom the settings do not admit is leaving.
	vetted bool
}

type frozenRegistry struct {
	encoded Registry
	drawn   *records.Registry
}

// update takes note that an operator's record, nil if it had none, was replaced.
func (r *roster) update(old, op *api.Operator) {
	r.tally(old, -1)
	r.tally(op, +1)
	if op.Leaving && op.OpenJobs == 0 {
		r.idleLeavers[key(op.Identity)] = struct{}{}
	} else {
		delete(r.idleLeavers, key(op.Identity))
	}

	was, is := r.lists(old), r.lists(op)
	if was == is && (!is || (old.Stake == op.Stake && countsAsAway(old) == countsAsAway(op))) {
		return
	}
	r.frozen.Store(nil)
	at, _ := records.FindEntry(r.entries, op.Identity)
	entry := &api.Registry_Entry{Operator: op.Identity, Stake: op.Stake, Away: countsAsAway(op)}
	switch {
	case !is:
		r.entries = slices.Delete(r.entries, at, at+1)
	case !was:
		r.entries = slices.Insert(r.entries, at, entry)
	default:
		r.entries[at] = entry
	}
}

func (r *roster) lists(op *api.Operator) bool {
	return isRegistered(op) && !op.Leaving && !op.Dormant && op.Key.GetLossMs() == r.lossMs
}

// lose takes every key so far out of the registry.
func (r *roster) lose(timeMs int64) {
	r.lossMs, r.renewed, r.entries = timeMs, 0, nil
	r.frozen.Store(nil)
}

func countsAsAway(op *api.Operator) bool { return op.Away || op.AsideUntilMs != 0 }

func (r *roster) tally(op *api.Operator, by int) {
	if isRegistered(op) {
		r.count += by
		if op.Away {
			r.away += by
		} else if op.Edition < FifthEdition {
			r.outdated += by
		}
	}
	if isRegistered(op) && !op.Away && !op.Leaving {
		r.present += uint64(by) * op.Stake
		if r.lists(op) {
			r.renewed += uint64(by) * op.Stake
		}
	}
}

// freeze returns the registry as it stands.
func (r *roster) freeze() *frozenRegistry {
	if r.frozen.Load() == nil {
		r.frozen.Store(freeze(slices.Clone(r.entries)))
	}
	return r.frozen.Load()
}

func freeze(entries []*api.Registry_Entry) *frozenRegistry {
	drawn, err := records.NewRegistry(entries)
	if err != nil {
		panic(fmt.Sprintf("job: the roster is out of order: %v", err))
	}
	data, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte{}, &api.Registry{Entries: entries})
	if err != nil {
		panic(fmt.Sprintf("job: cannot encode the registry: %v", err))
	}
	return &frozenRegistry{encoded: Registry{Hash: sha256.Sum256(data), Data: data}, drawn: drawn}
}
