package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// tellsStages passes on each read of a poll, and tells which stage it names.
func (w *world) tellsStages(tell func(api.Stage)) lie {
	handler := connect.NewUnaryHandlerSimple("/", func(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
		tell(request.AtLeast)
		return w.rawLedger().GetJob(ctx, request)
	}, connect.WithIdempotency(connect.IdempotencyNoSideEffects))
	return lie{"GetJob", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { handler.ServeHTTP(w, r) }}
}

// A read that names no stage costs a call to every replica.
func (w *world) testFewReadsAskForTheLatest(t *testing.T) {
	id := w.open(t.Context(), time.Hour).Job.GetId()
	gateway, _ := w.liar(t, w.tellsStages(func(stage api.Stage) {
		if stage == api.Stage_STAGE_UNSPECIFIED {
			t.Error("a voter asks for the latest record, only to learn the poll's gateways")
		}
	}))
	must(must(client.New(client.Config{Genesis: w.Genesis, Gateways: []string{gateway}})).Gateways(t.Context(), id))

	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	gateway, _ = w.liar(t, streams(&api.WatchJobsResponse{Synced: true}), w.tellsStages(func(stage api.Stage) {
		if stage == api.Stage_STAGE_VOTING {
			stop()
		}
	}))
	for range w.via(gateway).Follow(ctx, id) {
		continue // until it is stopped
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("no recheck of a follower's named the stage that it knew")
	}
}
