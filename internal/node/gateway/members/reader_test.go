package members

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/limit"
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

// A member of 6 of 11 has so many if 50,000 voters come one by one.
func TestBugAMemberThatLostTensOfThousandsOfPiecesIsRepairedLate(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	if took := turns(t, 27_000, 1); took > 30*time.Second {
		t.Errorf("27,000 pieces took %v", took)
	}
}
