package casting

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

var (
	errOldRecord = errors.New("the record lacks a milestone that the log has")
	errPastCopy  = errors.New("the copy is from before a handover")
)

// A version is a poll as it is between two moves of its close, as one era proves it.
type version struct {
	id    uint64
	moves int
	// ended takes the place of moves for a contest that has ended before its election. It is its stage.
	ended api.Stage
	era   *era.Era
}

func (ps *polls) versionOf(record *api.Job) version {
	return version{id: record.Id, moves: len(record.Moves), era: ps.env.Network.Era()}
}

// answer returns what a voter needs to open a poll that takes ballots here, or nil.
func (ps *polls) answer(ctx context.Context, id uint64) *api.GetJobResponse {
	record := ps.env.follower.Known(id)
	// A gateway that has been dropped still gives its copy, with the settings that lead to the others.
	if !takesBallots(record) || (!ps.serves(record) && ps.latestCopy(record) == nil) {
		return nil
	}
	// A copy from before the close was moved, or from before a handover, has the same key, and is better than none.
	kept := ps.latestCopy(record)
	if kept != nil {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, ps.env.Alive)
		defer cancel()
	}
	if len(kept.GetJob().GetMoves()) < len(record.Moves) || !ps.isOfPresentEra(kept) {
		fetched := make(chan *api.GetJobResponse, 1)
		go func() { fetched <- ps.copyOf(ctx, record) }()
		select {
		case answer := <-fetched:
			kept = cmp.Or(answer, kept)
		case <-ctx.Done():
		}
	}
	if kept == nil {
		return nil // the voter's question is passed on, and gets its own error
	}
	answer := &api.GetJobResponse{Job: kept.Job, Proof: kept.Proof, Key: kept.Key}
	if proof := ps.settingsProof(); len(proof.GetLeaves()) > 0 && proof.Leaves[0].Index > record.Leaves[0] && ps.isOfPresentEra(kept) {
		answer.Settings = proof
	}
	return answer
}

// latestCopy never waits, and returns nil if there is none. It looks back past handovers, whose
// logs go on from the last, but not past a loss.
func (ps *polls) latestCopy(record *api.Job) *api.GetJobResponse {
	v := ps.versionOf(record)
	kept := ps.latestInEra(v)
	if kept != nil {
		return kept
	}
	lineage, _ := ps.env.Network.Eras().Lineage(v.era) // without one, no earlier era is known to be of this log
	for i := 1; kept == nil && i < len(lineage) && !v.era.IsLoss(); i++ {
		v.era = lineage[i]
		kept = ps.latestInEra(v)
	}
	return kept
}

func (ps *polls) isOfPresentEra(kept *api.GetJobResponse) bool {
	signedIn, _ := ps.env.Network.Eras().Of(kept.GetProof().GetCheckpoint()) // an unknown one is not the present
	return kept != nil && signedIn == ps.env.Network.Era()
}

func (ps *polls) latestInEra(v version) *api.GetJobResponse {
	for ; v.moves >= 0; v.moves-- {
		if answer, kept := ps.copies.Peek(v); kept {
			return answer
		}
	}
	return nil
}

// copyOf returns nil if the ledger gives none.
func (ps *polls) copyOf(ctx context.Context, record *api.Job) *api.GetJobResponse {
	return ps.copyAs(ctx, ps.versionOf(record), record)
}

func (ps *polls) copyAs(ctx context.Context, v version, record *api.Job) *api.GetJobResponse {
	answer, _ := ps.copies.Get(ctx, v, func() (*api.GetJobResponse, int, error) {
		answer, err := ps.fetchCopy(record)
		return answer, proto.Size(answer), err
	})
	return answer
}

// keepCopy returns once the gateway has a copy of a poll as it is now, or needs none. With that it
// can show the poll and give tickets while the ledger is out.
func (ps *polls) keepCopy(id uint64) {
	var record *api.Job
	ps.keep(func() (version, bool) {
		if record = ps.env.follower.Known(id); !takesBallots(record) || !ps.serves(record) {
			return version{}, false
		}
		return ps.versionOf(record), true
	}, func(v version) *api.GetJobResponse { return ps.copyAs(ps.env.ctx, v, record) })
}

// keep tries to fetch the version that is needed, for as long as that one is. One call at a time does the work.
func (ps *polls) keep(needed func() (version, bool), fetch func(version) *api.GetJobResponse) {
	wanted, isNeeded := needed()
	if !isNeeded {
		return
	}
	if _, begun := ps.wanted.LoadOrStore(wanted, nil); begun {
		return
	}
	defer ps.wanted.Delete(wanted)
	for now := wanted; isNeeded && now == wanted && ps.copying.Acquire(ps.env.ctx, 1) == nil; now, isNeeded = needed() {
		answer := fetch(wanted)
		if ps.copying.Release(1); answer != nil || sleep.For(ps.env.ctx, ps.env.Retry) != nil {
			return
		}
	}
}

func (ps *polls) fetchCopy(record *api.Job) (*api.GetJobResponse, error) {
	ledger := ps.env.keepers().Ledger
	request := &api.GetJobRequest{Id: record.Id, WithProof: true, WithKey: true, AtLeast: max(record.Stage, api.Stage_STAGE_VOTING)}
	return fromAnyReplica(ps.env, ledger, record.Id, func(ctx context.Context) (*api.GetJobResponse, error) {
		response, err := ledger.GetJob(ctx, request)
		if err != nil {
			return nil, err
		}
		return ps.provedPart(record, response)
	})
}

// fromAnyReplica returns the first answer about a poll that ask finds true. Its context names one replica at a time.
func fromAnyReplica[T any](e *env, ledger *ledgerclient.Client, poll uint64, ask func(context.Context) (T, error)) (answer T, err error) {
	ctx, cancel := context.WithTimeout(e.ctx, intake.HeldLife)
	defer cancel()
	err = hedge.Run(ctx, hedge.Call[T]{
		Peers: ledger.Pool.From(poll), Health: ledger.Pool.Health, Patience: e.Retry,
		Ask: func(ctx context.Context, replica int) (T, error) { return ask(hedge.Pin(ctx, replica)) },
		Weigh: func(_ int, proved T, err error) hedge.Verdict {
			if answer = proved; err != nil {
				return hedge.Retry
			}
			return hedge.Done
		},
	})
	return answer, err
}

// provedPart leaves out what is only one replica's word. That could make every voter's client doubt this gateway.
func (ps *polls) provedPart(known *api.Job, response *api.GetJobResponse) (*api.GetJobResponse, error) {
	record, err := ps.env.Network.Record(known.Id, response.GetProof())
	switch digest := bfv.KeyDigest(response.Key); {
	case err != nil:
		return nil, err
	case len(record.Leaves) < len(known.Leaves):
		return nil, errOldRecord
	case len(response.Key) == 0 && record.Final != nil: // it never had one, or that is no longer kept
	case !bytes.Equal(digest[:], known.Keyed.GetKeyDigest()):
		return nil, evidence.ErrWrongKey
	}
	return &api.GetJobResponse{Job: record, Proof: ps.env.tidyProof(response.Proof), Key: response.Key}, nil
}

// tidyProof returns one that has been checked, without any padding that a replica gave it.
func (e *env) tidyProof(given *api.LogProof) *api.LogProof {
	if given == nil {
		return nil
	}
	proof := &api.LogProof{Checkpoint: e.Network.Tidy(given.Checkpoint)}
	for _, leaf := range given.Leaves {
		proof.Leaves = append(proof.Leaves, &api.LogProof_Leaf{Index: leaf.Index, Data: leaf.Data, Path: leaf.Path})
	}
	return proof
}

// discover finds the polls that were requested before this gateway served them. One replica could leave some out, so it reads the lists of Q.
func (ps *polls) discover(ctx context.Context, k *keepers, found func(*api.Job)) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	discovered := ps.discovery()
	var lists atomic.Int64
	var readers sync.WaitGroup
	for replica := range k.Ledger.Pool.Len() {
		readers.Go(func() {
			for pause := ps.env.Retry; ps.discoverAt(ctx, k, replica, found) != nil && sleep.For(ctx, pause) == nil; {
				pause = min(2*pause, intake.V)
			}
			if int(lists.Add(1)) == k.Era.Network.Signers && ctx.Err() == nil {
				discovered.Store(true)
				enough()
			}
		})
	}
	readers.Wait()
}

func (ps *polls) discoverAt(ctx context.Context, k *keepers, replica int, found func(*api.Job)) error {
	listed, err := ps.list(hedge.Pin(ctx, replica), k)
	if err != nil {
		return err
	}
	slices.SortFunc(listed, func(a, b listing) int { return cmp.Compare(a.closesMs, b.closesMs) })
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(mostCopying)
	for _, poll := range listed {
		fetches.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			record, err := ps.env.follower.Record(ctx, poll.id)
			if err == nil && ps.serves(record) {
				ps.note(record)
				found(record)
			}
			return err
		})
	}
	return fetches.Wait()
}

type listing struct {
	id       uint64
	closesMs int64
}

// list returns one replica's word on which open polls this gateway serves.
func (ps *polls) list(ctx context.Context, k *keepers) (listed []listing, err error) {
	request := &api.ListJobsRequest{OpenOnly: true, Brief: ps.ofNetwork(), Limit: intake.MaxRows}
	for read := 0; read < intake.MaxBeatPolls; {
		call, cancel := context.WithTimeout(ctx, intake.V)
		page, err := k.Ledger.ListJobs(call, request)
		if cancel(); err != nil {
			return nil, err
		}
		for _, job := range page.Jobs {
			if request.Brief || ps.isOwn(job) {
				listed = append(listed, listing{job.GetId(), job.ClosesMs()})
			}
		}
		if read, request.Before = read+max(1, len(page.Jobs)), page.Next; page.Next == 0 {
			break
		}
	}
	return listed, nil
}
