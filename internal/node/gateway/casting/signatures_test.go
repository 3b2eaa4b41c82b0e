package casting

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/signature"
)

func TestEachRequestOfABatchGetsItsOwnVerdicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		public, private, _ := ed25519.GenerateKey(nil)
		claim := map[bool]signature.Claim{
			true:  {Key: public, Message: []byte("yes"), Signature: ed25519.Sign(private, []byte("yes"))},
			false: {Key: public, Message: []byte("no"), Signature: ed25519.Sign(private, []byte("yes"))},
		}
		s, began := newSignatures(time.Second), time.Now()
		var requests sync.WaitGroup
		for i := range promptBurst + fullBatch + 3 {
			requests.Go(func() {
				want := []bool{i%3 > 0, i%5 > 0}
				if got := s.whichHold([]signature.Claim{claim[want[0]], claim[want[1]]}); !slices.Equal(got, want) {
					t.Errorf("request %d got %v, want %v", i, got, want)
				}
			})
		}
		if requests.Wait(); time.Since(began) != time.Second {
			t.Errorf("the last batch waited %v", time.Since(began))
		}
	})
}
