package ledgerclient

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// A depot counts what it is brought, and never logs it.
type depot struct {
	ledByTheFirst
	apiconnect.UnimplementedIntakeServiceHandler
	apiconnect.UnimplementedWorkIntakeServiceHandler
	// An old one is of version 4.0. A forsaken one gets bytes from no other box.
	old, forsaken, failing bool

	mu            sync.Mutex
	calls, copies int
	has           map[uint64]bool
}

func (d *depot) SubmitTotal(ctx context.Context, request *api.SubmitTotalRequest) (*api.SubmitTotalResponse, error) {
	_, err := d.SubmitTotals(ctx, &api.SubmitTotalsRequest{Totals: []*api.SubmitTotalRequest{request}})
	return new(api.SubmitTotalResponse), err
}

func (d *depot) SubmitTotals(_ context.Context, request *api.SubmitTotalsRequest) (*api.SubmitTotalsResponse, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.calls++; d.failing {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "there is no leader")
	}
	response := new(api.SubmitTotalsResponse)
	for i, total := range request.Totals {
		if len(total.Total) > 0 {
			d.has[total.Summed.Job], d.copies = true, d.copies+1
		}
		response.Taken = append(response.Taken, !d.old || len(total.Total) > 0)
		if !d.old {
			response.Verdicts = append(response.Verdicts, api.Reason_REASON_UNSPECIFIED)
		}
		if d.forsaken && !d.has[total.Summed.Job] {
			response.Lacking = append(response.Lacking, uint32(i))
		}
	}
	return response, nil
}

func TestTotalsInLineTakeFewCallsAndBringBytesOnlyWhereNeeded(t *testing.T) {
	const polls = 200
	for name, test := range map[string]struct {
		*depot
		lasts      time.Duration
		wantCopies int
	}{
		"the other boxes bring theirs": {&depot{}, 10 * time.Second, polls / 4},
		"they do not":                  {&depot{forsaken: true}, 10 * time.Second, polls},
		"the replica is old":           {&depot{old: true}, 900 * time.Millisecond, polls},
		"the replica is in trouble":    {&depot{failing: true}, 10 * time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, mux := test.depot, http.NewServeMux()
			d.has = map[uint64]bool{}
			mux.Handle(apiconnect.NewIntakeServiceHandler(d))
			mux.Handle(apiconnect.NewWorkIntakeServiceHandler(d))
			mux.Handle(apiconnect.NewLedgerServiceHandler(d))
			c := (&Client{direct: true}).connect(network, []hedge.Server{{URL: "http://replica", Client: &http.Client{Transport: inMemory{mux}}}}, 5*time.Second)
			defer c.Close()
			c.noteLeader(0)

			ctx, cancel := context.WithTimeout(t.Context(), test.lasts)
			defer cancel()
			var offers sync.WaitGroup
			for job := range uint64(polls) {
				request := &api.SubmitTotalRequest{Summed: &api.Summed{Job: job}, Total: []byte{1}}
				offers.Go(func() { c.OfferTotalInTurn(ctx, request, Turn{InLine: true, Brings: job%4 == 0}) })
				time.Sleep(3 * time.Millisecond)
			}
			offers.Wait()
			time.Sleep(time.Minute)
			d.mu.Lock()
			defer d.mu.Unlock()
			if most := int(test.lasts/convoysApart) + 10; d.calls > most || d.copies != test.wantCopies || len(d.has) != test.wantCopies {
				t.Errorf("%s: %d calls brought %d copies of %d totals; want at most %d calls, and %d copies", name, d.calls, d.copies, len(d.has), most, test.wantCopies)
			}
		})
	}
}
