package gateway

// A voter who waits for an answer has no ticket yet, so a result must warn if the keepers hold that answer up near the close.
// Every call passes through here. The path judges whether the fault was the keepers', so that a bad request puts no warning on a result.

import (
	"context"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/gateway/casting"
)

// noteLookUps tells the path of each call for which a voter may be waiting, and of how it ends.
func (g *gateway) noteLookUps(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		need, numbers := g.needOf(ctx, request.Any())
		var ends []func(error)
		for _, number := range numbers {
			ends = append(ends, g.path.LookUp(need, number))
		}
		response, err := next(ctx, request)
		for _, end := range ends {
			end(g.outcomeOf(response, err))
		}
		return response, err
	}
}

// needOf returns the polls or rolls whose voters may be waiting for a call. It returns none if memory has the answer.
func (g *gateway) needOf(ctx context.Context, request any) (casting.Need, []uint64) {
	if r, ok := request.(*api.GetJobRequest); ok && opensPoll(r) {
		if g.path.HasCopy(r.Id) {
			return casting.ToOpen, nil
		}
		return casting.ToOpen, []uint64{r.Id}
	}
	if rpc.HasNotice(ctx) {
		return casting.ToOpen, nil
	}
	switch r := request.(type) {
	case *api.GetAgendaRequest:
		if r.OrOld || g.isCurrent() {
			return casting.ToOpen, nil
		}
		return casting.ToOpen, []uint64{r.Roll}
	case *api.GetBlobsRequest:
		if len(r.Hashes) == 1 {
			if rolls, isKept := g.path.RollsWithDetails(r.Hashes[0]); isKept {
				return casting.ToOpen, nil
			} else if rolls != nil {
				return casting.ToOpen, rolls
			}
		}
	case *api.ListJobsRequest: // which is how a page seeks a contest that the roll's list lacks
		if rolls := g.path.RollsWithContest(r.Requester, r.Title); rolls != nil {
			return casting.ToOpen, rolls
		}
	case *api.GetReceiptRequest:
		return casting.ToChange, []uint64{r.Job}
	case *api.GetFatesRequest:
		return casting.ToChange, []uint64{r.Job}
	case *api.GetBallotsRequest:
		if len(r.Rows) > 0 {
			return casting.ToChange, []uint64{r.Job}
		}
	}
	// Organisers make the other calls too, and all the time. So those count only if the caller says that they are a voter's.
	if roll := rpc.VoterOf(ctx); roll != 0 {
		return casting.ToOpen, []uint64{roll}
	}
	return casting.ToOpen, nil
}

// outcomeOf also fails for an answer that a voter cannot use, since it is a copy from before a handover.
func (g *gateway) outcomeOf(response connect.AnyResponse, err error) error {
	if err != nil {
		return err
	}
	if job, ok := response.Any().(*api.GetJobResponse); ok && job.GetProof() != nil {
		return g.path.CheckEra(job)
	}
	return nil
}
