package gateway

// A client that gets a false answer takes the gateway for a liar, and two gateways may ask the
// same replica. So what the log can prove is checked here first, and one liar only costs time.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// A worth says how much a true answer shows. One that is not whole may be all that there is,
// or its replica may be keeping the rest back.
type worth struct {
	whole bool
	// shown ranks those that are not.
	shown int64
	// harmless is set if what it lacks misleads nobody. It is then passed on even if Q replicas cannot be had.
	harmless bool
	// lacksOnlyNote is set if the rest of it is whole. That is then held back for at most noteWait.
	lacksOnlyNote bool
}

// noteWait is far less than a client waits for a result.
const noteWait = 5 * time.Second

// A judge fails for an answer that is false.
type judge[Request, Response any] func(*Request, *Response) (worth, error)

// passProved passes on the first answer that is true and whole, or else the best of Q that are
// true. Like [pass], it passes on a refusal only from Q replicas.
func passProved[Request, Response any](ctx context.Context, g *gateway, call procedure[Request, Response], request *Request, judge judge[Request, Response]) (*Response, error) {
	if g.relayed.Pool.Len() == 1 {
		return pass(ctx, g, call, request)
	}
	ctx, enough := hedge.WhileMoving(ctx, relayTimeout)
	defer enough()
	var best bestAnswer[Response]
	checked := func(ctx context.Context, request *Request) (*Response, error) {
		response, err := tidying(g, call)(ctx, request)
		if err != nil {
			return nil, err
		}
		found, err := judge(request, response)
		switch {
		case errors.Is(err, evidence.ErrFork):
			found = worth{whole: true} // the client must see that for itself
		case err != nil:
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "a replica's answer is not proved: %v", err)
		}
		best.offer(response, found)
		if found.whole {
			enough()
		} else if found.lacksOnlyNote {
			time.AfterFunc(noteWait, enough)
		}
		return response, nil
	}
	checked(hedge.Prefer(ctx, g.relayTurn.Add(1)), request) // if it fails, all are asked
	if response, found := best.get(); found.whole {
		return response, nil
	}
	_, err := passAgreed(ctx, g, checked, request, func(*Response) bool { return true })
	response, found := best.get()
	refused := err != nil && !api.ReasonOf(err).Retryable() && ctx.Err() == nil
	if err == nil || found.whole || (found.harmless && !refused) {
		return response, nil
	}
	return nil, err
}

// A bestAnswer is safe for concurrent use.
type bestAnswer[Response any] struct {
	mu       sync.Mutex
	response *Response
	worth    worth
}

func (b *bestAnswer[Response]) offer(response *Response, w worth) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.response == nil || (!b.worth.whole && (w.whole || w.shown > b.worth.shown)) {
		b.response, b.worth = response, w
	}
}

func (b *bestAnswer[Response]) get() (*Response, worth) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.response, b.worth
}

// judgeJob takes a record for whole if it has ended or reached the stage that was asked for, and lacks no value or note.
func (g *gateway) judgeJob(request *api.GetJobRequest, response *api.GetJobResponse) (worth, error) {
	record, err := g.network.Record(request.Id, response.Proof)
	if err != nil {
		return worth{}, err
	}
	notes, err := g.network.Notes(request.Id, response.Notes)
	key := bfv.KeyDigest(response.Key)
	switch {
	case err != nil:
		return worth{}, err
	case min(response.Job.GetStage(), api.Stage_STAGE_DECRYPTING) > record.Stage:
		return worth{}, fmt.Errorf("%w: it does not prove the stage that it claims", evidence.ErrWrongJob)
	case len(response.Key) > 0 && !bytes.Equal(key[:], record.Keyed.GetKeyDigest()):
		return worth{}, evidence.ErrWrongKey
	case len(response.Total) > 0 && !g.isTotal(record, response.Total):
		return worth{}, evidence.ErrWrongTotal
	}
	wanted := request.AtLeast
	if wanted == api.Stage_STAGE_PUBLISHING {
		wanted = api.Stage_STAGE_DECRYPTING // publishing leaves no milestone
	}
	reached := record.Stage.Final() || (wanted > api.Stage_STAGE_UNSPECIFIED && record.Stage >= wanted)
	lacksKey := request.WithKey && record.Keyed != nil && len(response.Key) == 0
	lacksTotal := request.WithTotal && record.Closed != nil && len(response.Total) == 0
	// A voter who opens a poll reads no notes, and a gateway that died may never log one.
	readsNotes := request.WithProof && (wanted == api.Stage_STAGE_UNSPECIFIED || wanted > api.Stage_STAGE_VOTING)
	lacksNote := readsNotes && len(seal.Examine(record, notes).Unknown) > 0
	shown := int64(len(record.Leaves) + len(notes) + min(len(response.Key), 1) + min(len(response.Total), 1))
	switch {
	case response.Job.GetStage() < record.Stage:
		return worth{shown: 2 * belowAll}, nil
	case !proto.Equal(settledIn(response.Job, record), settledIn(record, record)):
		return worth{shown: belowAll + shown}, nil // its proof is true, but most readers look only at the record
	}
	hasValues := reached && !lacksKey && !lacksTotal
	return worth{
		whole:         hasValues && !lacksNote,
		shown:         shown,
		harmless:      reached, // or else the caller would take it for the latest
		lacksOnlyNote: hasValues && lacksNote,
	}, nil
}

// isTotal reports whether data is the total that a proved record commits to.
func (g *gateway) isTotal(record *api.Job, data []byte) bool {
	if record.Spec().GetVersion() == 0 {
		digest := bfv.CiphertextDigest(data)
		return bytes.Equal(digest[:], record.Closed.GetTotalDigest())
	}
	params, err := records.ParamsOf(g.network.Profile, record.Id, record.Spec())
	if err == nil {
		_, err = records.Total(params, record, data)
	}
	return err == nil
}

// belowAll ranks an answer under any that an honest replica gives.
const belowAll = -1 << 32

// settledIn returns all of a record but its progress within the stage that is proved.
func settledIn(job, proved *api.Job) *api.Job {
	settled := &api.Job{
		Id: job.Id, Stage: job.Stage, Leaves: job.Leaves,
		Requested: job.Requested, Drawn: job.Drawn, Keyed: job.Keyed, Sealed: job.Sealed, Closed: job.Closed, Final: job.Final, Payment: job.Payment,
		Moves: job.Moves, Carried: job.Carried, Edition: job.Edition, GatewaysServed: job.GatewaysServed, VotersLeft: job.VotersLeft,
	}
	if job.Stage == api.Stage_STAGE_PUBLISHING {
		settled.Stage = api.Stage_STAGE_DECRYPTING
	}
	if proved.Closed != nil || proved.Final != nil {
		settled.Turnout = job.Turnout
	}
	return settled
}

func (g *gateway) judgeReceipt(request *api.GetReceiptRequest, response *api.GetReceiptResponse) (worth, error) {
	receipt := response.Receipt
	if receipt.GetJob() != request.Job || receipt.GetSerial() != request.Serial || receipt.GetRow().GetRow().GetTurn() != request.Turn {
		return worth{}, evidence.ErrWrongReceipt
	}
	_, err := g.network.Receipt(receipt)
	return worth{whole: true}, err
}

func judgeBlobs(request *api.GetBlobsRequest, response *api.GetBlobsResponse) (worth, error) {
	isNamed := func(blob, hash []byte) bool {
		sum := sha256.Sum256(blob)
		return bytes.Equal(sum[:], hash)
	}
	if !slices.EqualFunc(response.Blobs, request.Hashes, isNamed) {
		return worth{}, errors.New("these are not the blobs that were asked for")
	}
	return worth{whole: true}, nil
}

// passBatches needs no Q replicas for an empty page if the log proves that the poll has no
// more batches. An audit ends on that page, and is wanted most when the ledger is in trouble.
func (g *gateway) passBatches(ctx context.Context, request *api.ListBatchesRequest) (*api.ListBatchesResponse, error) {
	var sawEmpty atomic.Bool
	judge := func(request *api.ListBatchesRequest, response *api.ListBatchesResponse) (worth, error) {
		found, err := g.judgeBatches(request, response)
		if err == nil && !found.whole {
			sawEmpty.Store(true)
		}
		return found, err
	}
	response, err := passProved(ctx, g, g.relayed.ListBatches, request, judge)
	if api.ReasonOf(err).Retryable() && sawEmpty.Load() && g.endedWithout(ctx, request.Job, request.From) {
		return new(api.ListBatchesResponse), nil
	}
	return response, err
}

// endedWithout reports whether the log proves that a poll has ended, and had no batch of this number.
func (g *gateway) endedWithout(ctx context.Context, id uint64, batch uint32) bool {
	limit.Work(ctx, limit.PerRequest)
	response, _ := g.passJob(ctx, &api.GetJobRequest{Id: id, AtLeast: api.Stage_STAGE_DRAWING, WithProof: true})
	record, _ := g.network.Record(id, response.GetProof())
	return record.GetFinal() != nil && batch >= record.Turnout.GetBatches()
}

// judgeBatches and judgeLeaves doubt an empty page, which its reader takes for the end.
func (g *gateway) judgeBatches(request *api.ListBatchesRequest, response *api.ListBatchesResponse) (worth, error) {
	if len(response.Batches) == 0 && response.Proof == nil {
		return worth{}, nil
	}
	events, err := g.network.Events(response.Proof)
	if err != nil {
		return worth{}, err
	}
	next := request.From
	isNext := func(event evidence.Event, batch *api.Batch) bool {
		next++
		return event.GetJob() == request.Job && proto.Equal(event.GetBatch(), batch) && batch.Number == next-1
	}
	if !slices.EqualFunc(events, response.Batches, isNext) {
		return worth{}, errors.New("these are not the batches that were asked for")
	}
	return worth{whole: len(events) > 0}, nil
}

func (g *gateway) judgeLeaves(request *api.GetLeavesRequest, response *api.GetLeavesResponse) (worth, error) {
	events, err := g.network.Page(request.From, response.Proof)
	return worth{whole: len(events) > 0}, err
}

// judgeCheckpoint takes none for whole, since any may be an old one.
// But whoever asks whether the log has only grown has the answer in any that is long enough.
func (g *gateway) judgeCheckpoint(request *api.GetCheckpointRequest, response *api.GetCheckpointResponse) (worth, error) {
	tree, err := g.network.Checkpoint(response.Checkpoint)
	if err != nil || request.SinceSize == 0 || request.SinceSize > uint64(tree.N) {
		return worth{shown: tree.N}, err
	}
	if len(response.SinceRoot) != tlog.HashSize {
		return worth{}, errors.New("it shows no earlier root")
	}
	_, err = g.network.Extends(tlog.Tree{N: int64(request.SinceSize), Hash: tlog.Hash(response.SinceRoot)}, response)
	return worth{shown: tree.N, harmless: true}, err
}

func (g *gateway) judgeOperator(_ *api.GetOperatorRequest, response *api.GetOperatorResponse) (worth, error) {
	_, err := g.network.Events(response.Proof)
	return worth{whole: true}, err
}

// judgeJobs can check only that a list moves on.
func judgeJobs(request *api.ListJobsRequest, response *api.ListJobsResponse) (worth, error) {
	if request.Before != 0 && response.Next >= request.Before {
		return worth{}, errors.New("its list does not move on")
	}
	return worth{whole: true}, nil
}
