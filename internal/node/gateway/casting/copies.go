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
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

var errOldRecord = errors.New("the record lacks a milestone that the log has")

// A version is a poll as it is between two moves of its close, as one era proves it.
type version struct {
	id    uint64
	moves int
	era   *era.Era
}

func (ps *polls) versionOf(record *api.Job) version {
	return version{record.Id, len(record.Moves), ps.env.Network.Era()}
}

// answer returns what a voter needs to open a poll that takes ballots here, or nil.
func (ps *polls) answer(ctx context.Context, id uint64) *api.GetJobResponse {
	record := ps.env.follower.Known(id)
	if !takesBallots(record) || !ps.serves(record) {
		return nil
	}
	// If this fails the voter's question is passed on, and gets its own error.
	answer, _ := ps.copies.Get(ctx, ps.versionOf(record), func() (*api.GetJobResponse, int, error) {
		answer, err := ps.fetchCopy(record)
		return answer, proto.Size(answer), err
	})
	return answer
}

func (ps *polls) fetchCopy(record *api.Job) (answer *api.GetJobResponse, err error) {
	ctx, cancel := context.WithTimeout(ps.env.ctx, intake.HeldLife)
	defer cancel()
	ledger, request := ps.env.keepers().Ledger, &api.GetJobRequest{Id: record.Id, WithProof: true, WithKey: true, AtLeast: api.Stage_STAGE_VOTING}
	err = hedge.Run(ctx, hedge.Call[*api.GetJobResponse]{
		Peers: ledger.Pool.From(record.Id), Health: ledger.Pool.Health, Patience: ps.env.Retry,
		Ask: func(ctx context.Context, replica int) (*api.GetJobResponse, error) {
			response, err := ledger.GetJob(hedge.Pin(ctx, replica), request)
			if err != nil {
				return nil, err
			}
			return ps.provedPart(record, response)
		},
		Weigh: func(_ int, proved *api.GetJobResponse, err error) hedge.Verdict {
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
	case !bytes.Equal(digest[:], known.Keyed.KeyDigest):
		return nil, evidence.ErrWrongKey
	}
	proof := &api.LogProof{Checkpoint: ps.env.Network.Tidy(response.Proof.Checkpoint)}
	for _, leaf := range response.Proof.Leaves {
		proof.Leaves = append(proof.Leaves, &api.LogProof_Leaf{Index: leaf.Index, Data: leaf.Data, Path: leaf.Path})
	}
	return &api.GetJobResponse{Job: record, Proof: proof, Key: response.Key}, nil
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

// Agenda refuses if its list could lack an open poll, since a voter may take the only one there for the one that they mean.
func (p *Path) Agenda(ctx context.Context, request *api.GetAgendaRequest) (*api.GetAgendaResponse, error) {
	if !p.polls.discovery().Load() {
		return nil, errStarting
	}
	return p.polls.agendas.Await(ctx, request.Roll, request.UnlessDigest), nil
}
