package holder

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// maxBlobsBytes leaves room in a message for the blobs' tags and lengths.
	maxBlobsBytes = rpc.MaxMessageSize - 1024
	// readsPerByte is how many bytes of dealings that are read for a caller cost it one byte of its rate.
	readsPerByte = 16
)

// ReadWork gives anybody what the log names of one of the shard's polls. It charges ctx's request for the work and the reply.
func (h *Holder) ReadWork(ctx context.Context, request *api.ReadWorkRequest) (*api.ReadWorkResponse, error) {
	response, err := new(api.ReadWorkResponse), error(nil)
	switch what := request.What.(type) {
	case *api.ReadWorkRequest_Blobs:
		blobs := new(api.GetBlobsResponse)
		blobs.Blobs, err = h.readBlobs(ctx, what.Blobs.GetJob(), what.Blobs.GetHashes())
		response.What = &api.ReadWorkResponse_Blobs{Blobs: blobs}
	case *api.ReadWorkRequest_Slices:
		var slices *api.GetSlicesResponse
		slices, err = h.readSlices(ctx, what.Slices)
		response.What = &api.ReadWorkResponse_Slices{Slices: slices}
	case *api.ReadWorkRequest_TotalOf:
		var total []byte
		total, err = h.readTotal(ctx, what.TotalOf)
		response.What = &api.ReadWorkResponse_Total{Total: total}
	default:
		err = api.Refuse(api.Reason_REASON_MALFORMED, "ask for blobs, slices or a total")
	}
	if err != nil {
		return nil, rpc.Refusal(err)
	}
	return response, nil
}

// Proof returns that of a share which the box has signed for, or the log has taken.
func (h *Holder) Proof(ctx context.Context, job uint64, member uint32, hash []byte) ([]byte, error) {
	return h.sources.piece(ctx, intake.RowOfPiece(&api.Worked_Piece{Job: job, Member: member, Kind: api.Worked_KIND_SHARE, Hash: hash}))
}

// A finder reads one blob.
type finder func(context.Context) ([]byte, error)

func (h *Holder) readBlobs(ctx context.Context, id uint64, hashes [][]byte) ([][]byte, error) {
	if len(hashes) > blobsOfACall {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "ask for at most %d blobs at a time", blobsOfACall)
	}
	finders, err := h.awaitBlobs(ctx, id, hashes)
	if err != nil {
		return nil, err
	}
	blobs, room := make([][]byte, len(finders)), maxBlobsBytes
	for i, find := range finders {
		if blobs[i], err = find(ctx); err != nil {
			return nil, err
		}
		if room -= len(blobs[i]); room < 0 {
			return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "only the first %d of these blobs fit a response", i)
		}
		if err := limit.Reserve(ctx, len(blobs[i])); err != nil {
			return nil, err
		}
	}
	return blobs, nil
}

// awaitBlobs looks all of them up before any is read. The caller may have seen a leaf a moment before this box.
func (h *Holder) awaitBlobs(ctx context.Context, id uint64, hashes [][]byte) ([]finder, error) {
	ctx, cancel := context.WithTimeout(ctx, intake.WorkLag)
	defer cancel()
	var ended *api.Job
	for {
		job, changed := h.polls.get(id)
		finders, err := h.findBlobs(id, job, ended, hashes)
		if finders != nil || err != nil {
			return finders, err
		}
		if job == nil && ended == nil {
			if job, err = h.Await(ctx, id, api.Stage_STAGE_DRAWING); err != nil {
				return nil, err
			}
			if job.Stage.Final() {
				ended = job
			}
			continue
		}
		if job != nil {
			select {
			case <-changed:
				continue
			case <-ctx.Done():
			}
		}
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "this box has read of no such dealing, share or epoch key of poll %d", id)
	}
}

// findBlobs returns nil unless each hash is of an open poll's epoch key, or of a piece that a leaf names.
// It gives no other dealing, since a replica that is asked for one may ask the boxes.
func (h *Holder) findBlobs(id uint64, open, ended *api.Job, hashes [][]byte) (_ []finder, err error) {
	finders := make([]finder, len(hashes))
	var rows []*api.Row
	for i, hash := range hashes {
		if member := slices.IndexFunc(open.GetDrawn().GetCommittee(), func(m *api.Member) bool { return bytes.Equal(m.Key.Hash, hash) }); member >= 0 {
			finders[i] = func(ctx context.Context) ([]byte, error) {
				keys, err := h.verifier.MemberKeys(ctx, open)
				if err != nil {
					return nil, err
				}
				return keys[member].Bytes(), nil
			}
			continue
		}
		if rows == nil {
			if rows, err = h.cfg.Store.Pieces(id); err != nil {
				return nil, err
			}
			if slices.ContainsFunc(rows, func(row *api.Row) bool { return isAmong(hashes, row.Digest) }) {
				rows = append(rows, h.piecesOfEnded(ended)...)
			}
		}
		at := slices.IndexFunc(rows, func(row *api.Row) bool { return bytes.Equal(row.Digest, hash) })
		if at < 0 {
			return nil, nil
		}
		finders[i] = func(ctx context.Context) ([]byte, error) {
			return limit.InTurn(ctx, func() ([]byte, error) { return h.sources.piece(ctx, rows[at]) })
		}
	}
	return finders, nil
}

func isAmong(hashes [][]byte, hash []byte) bool {
	return slices.ContainsFunc(hashes, func(other []byte) bool { return bytes.Equal(other, hash) })
}

// piecesOfEnded lists those that a final record names, and boxes keep. A box that owes some of what
// is asked for fetches the rest, since no other that is left may have signed for all of it either.
func (h *Holder) piecesOfEnded(job *api.Job) (rows []*api.Row) {
	for _, dealing := range job.GetDealings() {
		if row := rowOfDealing(job, dealing); h.sources.onlyAtBoxes(job, row) {
			rows = append(rows, row)
		}
	}
	for _, share := range job.GetFinal().GetShares() {
		rows = append(rows, intake.RowOfPiece(&api.Worked_Piece{Job: job.Id, Member: share.Member, Kind: api.Worked_KIND_SHARE, Hash: share.ProofHash}))
	}
	return rows
}

func (h *Holder) readSlices(ctx context.Context, request *api.GetSlicesRequest) (*api.GetSlicesResponse, error) {
	job, err := h.awaitLeaf(ctx, request.GetJob(), api.Stage_STAGE_VOTING)
	if err != nil {
		return nil, err
	}
	if job.Stage.Final() {
		if err := h.chargeForEnded(ctx, job); err != nil {
			return nil, err
		}
	}
	response, err := h.verifier.AnswerSlices(ctx, job, request, payForDealings)
	if err != nil {
		h.noteLostDealings(job, err)
		return nil, err
	}
	return response, limit.Reserve(ctx, proto.Size(response))
}

// noteLostDealings is told why a poll's slices could not be given. Members who lack theirs send no share, so no check would show the box's lack.
func (h *Holder) noteLostDealings(job *api.Job, err error) {
	isLost := func(dealing *api.Dealing) bool {
		_, err := h.cfg.Store.Read(rowOfDealing(job, dealing))
		return err != nil
	}
	if job.Stage == api.Stage_STAGE_DECRYPTING && api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE && slices.ContainsFunc(job.Keyed.GetDealings(), isLost) {
		h.delays.noteLack()
	}
}

// chargeForEnded is for dealings that the box no longer has, since it did not sign for them. It fetches those from the others,
// so that Q can agree on the sums while one is down. It leaves to the replicas what they keep themselves.
func (h *Holder) chargeForEnded(ctx context.Context, job *api.Job) error {
	for _, dealing := range job.Dealings {
		row := rowOfDealing(job, dealing)
		if h.cfg.Store.Taken(row) {
			continue
		}
		if !h.sources.onlyAtBoxes(job, row) {
			return api.Refuse(api.Reason_REASON_NOT_FOUND, "this box does not keep the dealings of poll %d; the replicas may", job.Id)
		}
		now, err := h.cfg.Log.NowMs(ctx)
		if err != nil {
			return err
		} else if now > job.Final.GetTimeMs()+h.cfg.RetentionMs {
			return api.Refuse(api.Reason_REASON_GONE, "the dealings of poll %d have outlived their retention", job.Id)
		}
		params, err := h.verifier.Params(ctx, job)
		if err != nil {
			return err
		}
		limit.Work(ctx, params.MaxDealingSize())
	}
	return nil
}

// payForDealings is a [verify.Payer].
func payForDealings(ctx context.Context, read func() (bytes int, err error)) error {
	_, err := limit.InTurn(ctx, func() (any, error) {
		bytes, err := read()
		limit.Work(ctx, bytes/readsPerByte)
		return nil, err
	})
	return err
}

// readTotal serves members and gateways until just after a poll's end. The replicas keep totals for good.
func (h *Holder) readTotal(ctx context.Context, id uint64) ([]byte, error) {
	job, err := h.awaitLeaf(ctx, id, api.Stage_STAGE_DECRYPTING)
	if err != nil {
		return nil, err
	}
	if own, kept := h.sources.summed.Peek(id); kept && bytes.Equal(own.digest, job.Closed.GetTotalDigest()) {
		return own.data, limit.Reserve(ctx, len(own.data))
	}
	if job.Stage.Final() {
		return nil, errEnded(id)
	}
	total, err := h.verifier.Total(ctx, job, h.sources.total)
	if err != nil {
		return nil, err
	}
	data := total.Bytes()
	return data, limit.Reserve(ctx, len(data))
}
