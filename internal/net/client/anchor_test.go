package client_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// What a gateway says of anchors before the close has no proof, and may cost only time.
func (w *world) testFalseWordOfAnchors(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), soon+50*time.Second)
	defer cancel()
	id := w.closing(ctx)
	var waiting sync.WaitGroup
	for _, change := range []func(*api.Job){
		func(job *api.Job) { job.Anchors = nil },
		func(job *api.Job) { job.Anchors = []*api.Anchor{{Member: 1, Hash: make([]byte, 32)}} },
		func(job *api.Job) { job.Anchors = []*api.Anchor{{Member: 1, Hash: job.Dealings[0].Hash}, {Member: 99}} },
		func(job *api.Job) {
			for _, anchor := range job.Anchors {
				anchor.Member = anchor.Member%3 + 1
			}
		},
	} {
		liar, _ := w.liar(t, alters("GetJob", func(r *api.GetJobResponse) { change(r.Job) }))
		for _, c := range []*client.Client{w.via(liar), w.via(liar, w.honest), w.via(w.honest, liar)} {
			waiting.Go(func() { wantOneYes(t)(await(ctx, c, id)) })
		}
	}
	waiting.Wait()
}

func (w *world) testAnchorsOfAResult(t *testing.T) {
	ctx := t.Context()
	id := w.closing(ctx)
	job := must(await(ctx, w.client, id)).Job
	at := slices.IndexFunc(job.Shares, func(share *api.Share) bool { return len(share.AnchorHash) > 0 })
	if at < 0 {
		t.Fatal("the poll has no anchored share")
	}
	spoilsAnchor := alters("GetBlobs", func(r *api.GetBlobsResponse) {
		for _, blob := range r.Blobs {
			if hash := sha256.Sum256(blob); slices.Equal(hash[:], job.Shares[at].AnchorHash) {
				blob[len(blob)-1] ^= 1 // in its proof
			}
		}
	})
	w.caught(t, spoilsAnchor, func(c *client.Client) error { return second(c.Result(ctx, id)) })
	w.despite(t, spoilsAnchor, func(c *client.Client) { wantOneYes(t)(c.Result(ctx, id)) })

	// An anchor that fails may be true, and the slice that it was checked against false.
	liar, _ := w.liar(t, liesAboutResults["slices"])
	if err := w.via(liar, w.honest).PrepareApart(ctx, id); errors.Is(err, client.ErrFalseAnswer) {
		t.Errorf("the honest gateway is blamed for the other's slices: %v", err)
	}
}

// A hint has a true share's proof, on an anchor that no honest gateway has heard of.
func (w *world) testInventedAnchor(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), soon+50*time.Second)
	defer cancel()
	id := w.closing(ctx)
	liar, _ := w.liar(t, refuses("GetBlobs", api.Reason_REASON_UNAVAILABLE), streamsAnew(func() *api.WatchJobsResponse {
		response, err := w.rawLedger().GetJob(ctx, &api.GetJobRequest{Id: id, WithTotal: true})
		if err != nil {
			return &api.WatchJobsResponse{Synced: true}
		}
		job := proto.CloneOf(response.Job)
		job.Stage, job.Final = min(job.Stage, api.Stage_STAGE_DECRYPTING), nil
		for _, share := range job.Shares {
			share.AnchorHash = make([]byte, 32)
		}
		return &api.WatchJobsResponse{Synced: true, Updates: []*api.WatchJobsResponse_Update{{Job: job, Total: response.Total}}}
	}))
	// The second gateway is honest, but its watch leaves the hints to the liar.
	quiet, _ := w.liar(t, streams(&api.WatchJobsResponse{Synced: true}))
	wantOneYes(t)(await(ctx, w.via(liar, quiet), id))
}
