package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// emptyLedger has no receipt, and takes a second to say so.
type emptyLedger struct {
	apiconnect.LedgerServiceClient
	asked atomic.Int32
}

func (e *emptyLedger) GetReceipt(context.Context, *api.GetReceiptRequest) (*api.GetReceiptResponse, error) {
	e.asked.Add(1)
	time.Sleep(time.Second)
	return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "no such receipt")
}

func TestLateBallotsAreLookedUpAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := new(emptyLedger)
		g := &gateway{ledger: &ledgerclient.Client{LedgerServiceClient: ledger}, lookingUp: make(slots, maxLookingUp)}
		l := &lane{gateway: g, job: new(api.Job), closed: true}
		var voters sync.WaitGroup
		for serial := range uint32(1000) {
			voters.Go(func() {
				if _, err := l.lookUp(t.Context(), serial, bfv.Digest{}); api.ReasonOf(err) != api.Reason_REASON_TOO_LATE {
					t.Errorf("voter %d: %v", serial, err)
				}
			})
		}
		if synctest.Wait(); ledger.asked.Load() != maxLookingUp {
			t.Errorf("the ledger was asked %d questions at once", ledger.asked.Load())
		}
		voters.Wait()
	})
}
