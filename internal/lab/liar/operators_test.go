package liar

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// keepInThePast gives the last n - Q replicas no more entries, and tells them that they
// lack none. The rest are enough to cosign. If mute is set, the rest get no answer to their reads.
func keepInThePast(town *town, mute *atomic.Bool, pass func(message) bool) {
	tell(&town.lies.toPeers, func(l link, m message) bool {
		kind, behind := m.raft.GetType(), l.peer >= town.Signers
		switch {
		case m.raft == nil || !l.outward:
			return pass(m)
		case kind == raftpb.MsgReadIndexResp && behind:
			m.raft.Index = new(uint64(1))
		case kind == raftpb.MsgReadIndexResp:
			return !mute.Load()
		case kind == raftpb.MsgApp || kind == raftpb.MsgSnap:
			return !behind
		}
		return true
	})
}

// Stale reads make k replicas seem to have lost the log.
func TestOneLeaderStopsHonestOperatorsWithNoFork(t *testing.T) {
	bugtest.Heavy(t)
	town, ctx := townWithOneLiar(t, Cast{1, 7, 5, true}, 7)
	old, err := town.ledger.GetCheckpoint(town.truthfully(ctx), new(api.GetCheckpointRequest))
	staged(t, err)
	var mute atomic.Bool
	keepInThePast(town, &mute, func(message) bool { return true })
	time.Sleep(time.Second)

	// Members see proof of a longer log when they are drawn.
	spec := town.spec(longPoll)
	spec.Fee = 1000
	outcome, err := town.ledger.Write(town.truthfully(ctx), town.Treasury, &api.Write{Action: &api.Write_Request{Request: organising.WithDefaults(town.Genesis, spec)}}, nil)
	staged(t, err)
	_, err = town.job(ctx, outcome.Job, api.Stage_STAGE_KEYGEN)
	staged(t, err)
	time.Sleep(2 * time.Second)

	tell(&town.lies.toCallers, func(_ context.Context, request any, truth func() (any, error)) error {
		if _, ok := request.(*api.GetCheckpointRequest); !ok {
			return nil
		}
		answer, err := truth()
		if response, ok := answer.(*api.GetCheckpointResponse); ok {
			response.Checkpoint, response.Consistency, response.SinceRoot = old.Checkpoint, nil, nil
		}
		return err
	})
	mute.Store(true)
	var stopped []string
	for deadline := time.Now().Add(40 * time.Second); time.Now().Before(deadline) && stopped == nil; time.Sleep(5 * time.Second) {
		for _, node := range town.Operators {
			if err := node.Crashed(); err != nil && strings.Contains(err.Error(), "contradicts its own earlier log") {
				stopped = append(stopped, node.Name)
			}
		}
	}
	if stopped != nil {
		t.Errorf("no entry was lost and there is one history, yet %v of 7 exited with \"the ledger contradicts its own earlier log\"", stopped)
	}
}

// The liar says that it is swamped, and sits on the heartbeats that it is sent.
func TestOneLiarHasLiveOperatorsMarkedAway(t *testing.T) {
	bugtest.Heavy(t)
	town, ctx := townWithOneLiar(t, Cast{1, 5, 4, true}, 16)
	// For some seconds it answers no follower's reads. They end their watches, and operators move to it.
	stop := tell(&town.lies.toPeers, func(l link, m message) bool { return !l.outward || m.raft.GetType() != raftpb.MsgReadIndexResp })
	time.Sleep(8 * time.Second)
	stop()
	time.Sleep(3 * time.Second)
	var watching []string
	town.lies.watches.Range(func(operator, value any) bool {
		w := value.(*watch)
		w.mu.Lock() // from here on the stream has only the liar's own keepalives
		if w.stream == nil {
			w.mu.Unlock()
			return true
		}
		watching = append(watching, town.Operator([]byte(operator.(string))).Name)
		go func() {
			defer w.mu.Unlock()
			for ctx.Err() == nil && w.stream.Send(&api.WatchJobsResponse{Synced: true, Revision: w.revision, Swamped: true}) == nil {
				time.Sleep(500 * time.Millisecond)
			}
		}()
		return true
	})
	if watching == nil {
		t.Fatal("could not be staged: no operator watches the liar")
	}
	tell(&town.lies.toCallers, func(ctx context.Context, request any, truth func() (any, error)) error {
		switch r := request.(type) {
		case *api.SubmitRequest:
			if opened(r.Write).Write.GetHeartbeat() != nil {
				<-ctx.Done()
				return ctx.Err()
			}
		case *api.GetStatusRequest:
			answer, err := truth()
			if status, ok := answer.(*api.GetStatusResponse); ok {
				status.Swamped = true
			}
			return err
		}
		return nil
	})
	time.Sleep(2 * time.Duration(town.Genesis.AwayAfterMs) * time.Millisecond)
	var away []string
	for _, node := range town.Operators {
		response, err := town.ledger.GetOperator(town.truthfully(ctx), &api.GetOperatorRequest{Identity: node.Identity})
		staged(t, err)
		if response.Operator.Away && node.Pid() != 0 {
			away = append(away, node.Name)
		}
	}
	if away != nil {
		t.Errorf("%d of 16 operators that run, and can reach every replica, are marked away: %v (%d watch the liar)", len(away), away, len(watching))
	}
}
