package state

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// MostEndings is how many of the network's ended polls [State.PollsOfRoll] should look back over.
	MostEndings = 1 << 16
	// endedRollSize is about the memory that one entry of State.endedRolls takes.
	endedRollSize = 256
	// MostOfRoll bounds an answer. It is twice the rules' limit on a roll's open polls.
	MostOfRoll = 512
)

// PollsOfRoll lists in brief, newest first, a standing roll's polls that have been unsealed at any time since sinceMs.
// With a cell, it leaves out those that do not admit it.
//
// Those have yet to end, or have ended since. So it walks back through the ends of all polls, which are kept in
// the order of time, and needs no index of its own. If it has to stop early, the answer says how far it came.
func (s *State) PollsOfRoll(ctx context.Context, roll uint64, cell *uint32, sinceMs int64, effort *Effort) (*api.ListJobsResponse, error) {
	found := map[uint64]*api.Job{}
	consider := func(record *api.Job) {
		if cell != nil && !records.InElectorate(record.Spec(), *cell) {
			return
		}
		if sealedMs := cmp.Or(record.GetSealed().GetTimeMs(), record.GetFinal().GetTimeMs()); sealedMs == 0 || sealedMs >= sinceMs {
			found[record.Id] = brief(record)
		}
	}
	// A poll is stored as ended before it leaves the hub, so in this order none is missed.
	for _, record := range s.hub.OfRoll(roll) {
		consider(record)
	}
	list := &api.ListJobsResponse{CompleteSinceMs: max(sinceMs, 1)}
	_, err := read(s, func(db pebble.Reader) (any, error) {
		return nil, scanBack(db, finalJobs.at(), finalJobs.end(), func(key, value []byte) error {
			id, endedMs := lastNumber(key), int64(lastNumber(value))
			if endedMs < sinceMs {
				return errStop
			}
			if effort.spent() || len(found) >= MostOfRoll {
				list.CompleteSinceMs = endedMs + 1
				return errStop
			}
			effort.Keys++
			load := func() (*api.Job, error) {
				record, err := storedJob(db, id)
				effort.Bytes += proto.Size(record)
				return record, err
			}
			its, err := s.endedRolls.Get(ctx, id, func() (uint64, int, error) {
				record, err := load()
				return record.Spec().GetRoll(), endedRollSize, err
			})
			if err != nil || its != roll {
				return err
			}
			record, err := load()
			if err == nil {
				consider(record)
			}
			return err
		})
	})
	list.Jobs = slices.SortedFunc(maps.Values(found), func(a, b *api.Job) int { return cmp.Compare(b.Id, a.Id) })
	return list, err
}
