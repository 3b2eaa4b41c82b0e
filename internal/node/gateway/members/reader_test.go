package members

import (
	"context"
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/net/stream"
)

// turns returns how long one operator waits for its turns to have some batches rebuilt, if that itself takes no time.
func turns(t *testing.T, batches, ballots int) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		operator, identity, _ := ed25519.GenerateKey(nil)
		r, began := NewReader(New(Config{Identity: identity}), nil, nil, nil, nil), time.Now()
		for range batches {
			r.inTurn(t.Context(), limit.Key(operator), func() (int, error) { return ballots, nil })
		}
		took = time.Since(began)
	})
	return took
}

func TestSmallBatchesAreRebuiltFasterThanFullOnes(t *testing.T) {
	if took := turns(t, 4000, 1); took > 30*time.Second {
		t.Errorf("4,000 batches of one ballot took %v", took)
	}
	if took := turns(t, 1200, ballot.MaxBatch); took < 30*time.Second {
		t.Errorf("1,200 full batches took only %v", took)
	}
}

func TestBugEveryRebuildWaitsForAnOperatorThatHangs(t *testing.T) {
	t.Parallel()
	f := start(t)
	s, err := f.dialer.Dial(t.Context(), f.gateway)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.Hello(f.gateway.Address)
	<-f.changes
	fetch := func(patience time.Duration) (waited bool, err error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err = NewReader(f.Hub, nil, nil, nil, nil).piece(ctx, &api.GetPieceRequest{Operator: f.operator})
		return ctx.Err() != nil, err
	}
	patience := pieces.Patience(0, 1)
	if waited, _ := fetch(patience); !waited {
		t.Fatal("it was not waited for even once")
	}
	if waited, err := fetch(patience); waited || api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Fatalf("it was waited for again: %t, with %v", waited, err)
	}
	go s.Serve(stream.Handlers{stream.GetPiece: func(_ context.Context, call *stream.Call) error { return call.Reply(nil) }})
	for woke := time.Now(); time.Since(woke) < time.Minute; time.Sleep(10 * time.Millisecond) {
		if _, err := fetch(patience); err == nil {
			return
		}
	}
	t.Error("it has woken, and is not asked")
}
