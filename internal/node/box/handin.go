package box

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// handInService serves the HandInService.
type handInService struct{ box *Box }

func (s handInService) ListWanted(ctx context.Context, request *api.ListWantedRequest) (*api.ListWantedResponse, error) {
	return answer(s.box, func(o *opening) (*api.ListWantedResponse, error) {
		response, err := o.old.listWanted(ctx, request.Job, request.Page)
		if len(response.GetWanted()) > 0 && callerOf(ctx).role != peer {
			err = o.old.checkRoom() // which spares an operator the upload
		}
		return response, err
	})
}

func (s handInService) HandIn(ctx context.Context, request *api.HandInRequest) (*api.HandInResponse, error) {
	return answer(s.box, func(o *opening) (*api.HandInResponse, error) {
		return new(api.HandInResponse), o.old.handIn(ctx, request)
	})
}

func (s handInService) FetchBatch(ctx context.Context, request *api.FetchBatchRequest) (*api.FetchBatchResponse, error) {
	return answer(s.box, func(o *opening) (*api.FetchBatchResponse, error) {
		return o.old.give(ctx, store.Part{Job: request.Job, Batch: request.Batch, Seat: int(request.Seat)})
	})
}

func (b *oldBallots) listWanted(ctx context.Context, job uint64, page uint32) (*api.ListWantedResponse, error) {
	p, err := b.poll(ctx, job)
	if err != nil {
		return nil, err
	}
	response := &api.ListWantedResponse{Members: uint32(p.members())}
	if page >= p.pages() || b.outlived(p.Job) {
		return response, nil
	}
	response.More = page+1 < p.pages()
	if response.Wanted, err = b.lacking(p, page); err != nil {
		return nil, err
	}
	for _, wanted := range response.Wanted {
		certificate, err := b.certificate(ctx, p, wanted.Number)
		if err != nil {
			return nil, err
		}
		statement, err := records.Batch(p.Job, certificate)
		if err != nil {
			return nil, err
		}
		digest := statement.ID()
		wanted.Digest, wanted.PiecesRoot = digest[:], certificate.PiecesRoot
	}
	return response, nil
}

// lacking returns the numbers and seats of the batches on one of a poll's pages that are not whole.
func (b *oldBallots) lacking(p oldPoll, page uint32) (batches []*api.ListWantedResponse_Batch, err error) {
	kept, err := b.shelf.Page(p.Id, page)
	for number := page * pieces.PageSize; number < min(p.batches, (page+1)*pieces.PageSize); number++ {
		if !kept[number].Has(store.Whole) {
			batches = append(batches, &api.ListWantedResponse_Batch{Number: number, Seats: uint64(kept[number])})
		}
	}
	return batches, err
}

func (b *oldBallots) handIn(ctx context.Context, request *api.HandInRequest) error {
	if len(request.Pieces) > pieces.PageSize {
		return api.Refuse(api.Reason_REASON_MALFORMED, "hand in at most %d pieces at once", pieces.PageSize)
	}
	p, err := b.poll(ctx, request.Job)
	if err != nil {
		return err
	}
	if b.outlived(p.Job) {
		return api.Refuse(api.Reason_REASON_GONE, "the retention of poll %d has ended", p.Id)
	}
	for _, piece := range request.Pieces {
		limit.Work(ctx, len(piece.Data))
		if err := b.takePiece(ctx, p, piece.Batch, piece.Data); err != nil {
			return err
		}
	}
	return nil
}

// give needs no ledger, since nothing is on the shelf that the log has not taken.
func (b *oldBallots) give(ctx context.Context, part store.Part) (*api.FetchBatchResponse, error) {
	if err := limit.Reserve(ctx, b.shelf.Size(part)); err != nil {
		return nil, err
	}
	response := new(api.FetchBatchResponse)
	data, err := b.read(part)
	switch {
	case errors.Is(err, store.ErrLacking):
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "this box lacks that of batch %d of poll %d", part.Batch, part.Job)
	case err != nil:
		return nil, err
	case part.Seat == store.Whole:
		return response, proto.Unmarshal(data, response)
	}
	response.Piece = data
	return response, nil
}
