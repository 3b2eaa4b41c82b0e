package casting

// A voter must read a poll's details before they can answer it, so the gateway keeps them beside its copy.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// detailsBytes has room for 64 of the largest details, or for 40 elections of 256 plain contests. Beyond it the
// least used are asked of the ledger, and a result warns if that fails near the close.
const detailsBytes = 64 << 20

type detailsHash = [sha256.Size]byte

// keptDetails has those of the polls that voters may ask about. It is safe for concurrent use.
type keptDetails struct {
	blobs    *cache.Cache[detailsHash, []byte]
	fetching *semaphore.Weighted

	mu sync.Mutex
	// rolls has the roll of each of those polls. Several polls may have the same details.
	rolls map[detailsHash]map[uint64]uint64
}

func newKeptDetails() *keptDetails {
	return &keptDetails{
		blobs: cache.New[detailsHash, []byte](detailsBytes), fetching: semaphore.NewWeighted(mostCopying), rolls: map[detailsHash]map[uint64]uint64{},
	}
}

func hasDetails(record *api.Job) bool { return len(record.Spec().GetDetailsHash()) == sha256.Size }

// want notes a poll that has details, and reports whether it is news.
func (k *keptDetails) want(record *api.Job) (isNew bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	hash := detailsHash(record.Spec().DetailsHash)
	if k.rolls[hash] == nil {
		k.rolls[hash] = map[uint64]uint64{}
	}
	isNew = k.rolls[hash][record.Id] == 0
	k.rolls[hash][record.Id] = record.RollID()
	return isNew
}

// pollsWith returns the rolls, by poll, of those that have some details.
func (k *keptDetails) pollsWith(hash detailsHash) map[uint64]uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return maps.Clone(k.rolls[hash])
}

func (k *keptDetails) polls() (ids []uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, polls := range k.rolls {
		ids = slices.AppendSeq(ids, maps.Keys(polls))
	}
	return ids
}

func (k *keptDetails) trim(isNeeded func(poll uint64) bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for hash, polls := range k.rolls {
		if maps.DeleteFunc(polls, func(id, _ uint64) bool { return !isNeeded(id) }); len(polls) == 0 {
			delete(k.rolls, hash)
		}
	}
	k.blobs.DropUnneeded(follow.Linger, func(hash detailsHash) bool { return k.rolls[hash] != nil })
}

// keepDetails returns once the gateway has a poll's details, or the poll has ended.
func (ps *polls) keepDetails(record *api.Job) {
	type ofPoll uint64
	if _, begun := ps.wanted.LoadOrStore(ofPoll(record.Id), nil); begun {
		return
	}
	defer ps.wanted.Delete(ofPoll(record.Id))
	for ps.details.fetching.Acquire(ps.env.ctx, 1) == nil {
		details, err := ps.detailsOf(ps.env.ctx, record)
		if ps.details.fetching.Release(1); err == nil {
			ps.noteContest(record, details.Election)
		}
		if !api.ReasonOf(err).Retryable() || !ps.env.follower.IsOpen(record.Id) || sleep.For(ps.env.ctx, ps.env.Retry) != nil {
			return
		}
	}
}

// detailsOf fetches them unless they are kept. Its error is retryable unless they are malformed.
func (ps *polls) detailsOf(ctx context.Context, record *api.Job) (*api.Details, error) {
	hash := detailsHash(record.Spec().DetailsHash)
	blob, err := ps.details.blobs.Get(ctx, hash, func() ([]byte, int, error) {
		ledger := ps.env.keepers().Relayed // so that a megabyte holds up no beat
		blob, err := fromAnyReplica(ps.env, ledger, record.Id, func(ctx context.Context) ([]byte, error) {
			response, err := ledger.GetBlobs(ctx, &api.GetBlobsRequest{Hashes: [][]byte{hash[:]}})
			if err != nil {
				return nil, err
			}
			if len(response.Blobs) != 1 || sha256.Sum256(response.Blobs[0]) != hash {
				return nil, errNoDetails
			}
			return response.Blobs[0], nil
		})
		return blob, len(blob), err
	})
	if err != nil {
		return nil, errNoDetails
	}
	return records.ParseDetails(record.Spec(), blob)
}

var errNoDetails = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replicas do not give the details that the request names")

// Details returns those that have some hash, if they are in memory and a voter may need them.
func (p *Path) Details(hash []byte) []byte {
	if len(hash) != sha256.Size {
		return nil
	}
	blob, polls := p.polls.servedDetails(detailsHash(hash))
	if blob != nil {
		p.demand.note(detailsHash(hash), len(blob))
		return blob
	}
	for id := range polls { // they made room for others, and are in use again
		if record := p.env.follower.Known(id); takesBallots(record) {
			go p.polls.keepDetails(record)
			break
		}
	}
	return nil
}

// servedDetails returns nil unless memory can answer for them. It also returns the rolls, by poll, of those that have them.
func (ps *polls) servedDetails(hash detailsHash) (blob []byte, polls map[uint64]uint64) {
	polls = ps.details.pollsWith(hash)
	for id := range polls {
		if !ps.isOutlived(id) {
			blob, _ = ps.details.blobs.Peek(hash)
			break
		}
	}
	return blob, polls
}

// isOutlived reports whether a poll's retention has ended. Its details then go from every gateway alike, whatever each has in memory.
func (ps *polls) isOutlived(id uint64) bool {
	return ps.isPastRetention(cmp.Or(ps.env.follower.Known(id).GetFinal(), ps.closedCopy(id).GetJob().GetFinal()))
}

func (ps *polls) isPastRetention(final *api.Final) bool {
	return final != nil && final.TimeMs+ps.env.Genesis.RetentionMs <= ps.env.keepers().Ledger.Now().UnixMilli()
}

// RollsWithDetails returns those whose voters may need the details that have some hash, unless those are served from memory.
func (p *Path) RollsWithDetails(hash []byte) (rolls []uint64, isKept bool) {
	if len(hash) != sha256.Size {
		return nil, false
	}
	blob, polls := p.polls.servedDetails(detailsHash(hash))
	if blob != nil {
		return nil, true
	}
	return slices.Compact(slices.Sorted(maps.Values(polls))), false
}
