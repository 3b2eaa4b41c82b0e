package casting_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

func TestARestartedGatewayReadsWhoHasVotedOnce(t *testing.T) {
	for liar := -1; liar < 3; liar++ {
		t.Run(fmt.Sprint("rows are hidden by replica ", liar), func(t *testing.T) {
			run(t, bubble.Config{Stopped: true}, func(r *rig) {
				var questions atomic.Int32
				for replica := range r.Replicas {
					r.mask(replica, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
						switch path := request.URL.Path; {
						case path == apiconnect.LedgerServiceListRowsProcedure && replica == liar:
							say(w, new(api.ListRowsResponse))
							return
						case path == apiconnect.LedgerServiceGetFatesProcedure:
							questions.Add(1)
						}
						honest.ServeHTTP(w, request)
					})
				}
				r.Start()
				p := r.poll(time.Minute)
				early := p.ballot(0)
				r.cast(1, early).receipt()
				r.Gateways[0].Restart()
				time.Sleep(time.Second)
				r.cast(0, p.ballot(1)).receipt()
				time.Sleep(time.Second)

				questions.Store(0)
				for serial := range uint32(3) {
					ballot := p.ballot(2 + serial)
					r.stub(0, ballot).room()
					r.cast(0, ballot).receipt()
				}
				if asked := questions.Load(); asked > 0 {
					r.t.Errorf("the ledger was asked about later voters %d times", asked)
				}
				r.stub(0, early).receipt()
				r.cast(0, early).receipt()
				r.cast(0, p.ballot(0)).refused(api.Reason_REASON_ALREADY_VOTED)
			})
		})
	}
}
