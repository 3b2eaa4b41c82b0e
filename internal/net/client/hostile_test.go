package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// A voter may test with any answers, so whoever checks the test must not be
// able to make it their vote.
func (w *world) testChallengeCannotBeCast(t *testing.T) {
	ctx := t.Context()
	poll := w.open(ctx, time.Hour)
	made := must(poll.Make(organising.New(w.client).Issue(w.Treasury, poll.Job.GetId(), 0, 1), []voting.Answer{{1}}))
	challenge := made.Challenge()
	must(poll.CheckChallenge(challenge))
	for _, tail := range [][]byte{nil, challenge.SignatureHash, slices.Repeat(challenge.SignatureHash, 2)} {
		if _, err := voting.New(w.client).Cast(ctx, slices.Concat(challenge.Ballot, tail)); err == nil {
			t.Error("the checking device cast the test ballot")
		}
	}
	if _, err := voting.New(w.client).Cast(ctx, w.ballot(poll, 0)); err != nil {
		t.Errorf("the voter's real ballot got %v", err)
	}
}

func (w *world) testBallotKeepsItsVoteOutOfLogs(t *testing.T) {
	poll := w.open(t.Context(), time.Hour)
	made := must(poll.Make(organising.New(w.client).Issue(w.Treasury, poll.Job.GetId(), 0, 1), []voting.Answer{{1}}))
	if text := fmt.Sprintf("%v %+v", *made, made); strings.Contains(text, "[0 1]") {
		t.Errorf("printing a ballot shows its vote: …%s", text[len(text)-40:])
	}
}

func (w *world) testUpdateWithNoStage(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	update := &api.WatchJobsResponse_Update{Job: &api.Job{Id: 1 << 40, Revision: 1}}
	liar, _ := w.liar(t, streams(&api.WatchJobsResponse{Synced: true, Updates: []*api.WatchJobsResponse_Update{update}}))
	for job, err := range w.via(liar).Follow(ctx) {
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("followed to %v, %v", job, err)
		}
	}
}

// The honest gateway has never heard of the share's proof, and the liar will
// never agree that there is none.
func (w *world) testInventedShare(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), soon+32*time.Second)
	defer cancel()
	id := w.closing(ctx)
	shares := []*api.Share{{Member: 1, ProofHash: make([]byte, 32)}}
	update := &api.WatchJobsResponse_Update{Job: &api.Job{Id: id, Stage: api.Stage_STAGE_DECRYPTING, Shares: shares}, Total: []byte{1}}
	liar, _ := w.liar(t,
		streams(&api.WatchJobsResponse{Synced: true, Updates: []*api.WatchJobsResponse_Update{update}}),
		refuses("GetBlobs", api.Reason_REASON_UNAVAILABLE))
	var waiting sync.WaitGroup
	for range 4 { // so that some observer listens to the liar
		waiting.Go(func() { wantOneYes(t)(await(ctx, w.via(liar, w.honest), id)) })
		waiting.Go(func() { wantOneYes(t)(await(ctx, w.via(w.honest, liar), id)) })
	}
	waiting.Wait()
}

// The log does not name the slices, so a lone gateway can alter them unseen.
func (w *world) testFalseSlicesFrameNobody(t *testing.T) {
	ctx := t.Context()
	id := w.closing(ctx)
	must(await(ctx, w.client, id))
	for _, lie := range []lie{
		liesAboutResults["slices"],
		alters("GetSlices", func(r *api.GetSlicesResponse) { r.Slices[0] = r.Slices[0][1:] }),
	} {
		liar, _ := w.liar(t, lie)
		if report := must(audit.Live(ctx, w.via(liar), id, audit.Options{Depth: audit.Quick})); report.Verdict != audit.OK {
			t.Errorf("got %s with %v", report.Verdict, report.Findings)
		}
	}
}
