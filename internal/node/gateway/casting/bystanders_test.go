package casting_test

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// They come at one moment, so they share a store and a bundle.
func TestRefusedBallotsCostNobodyElse(t *testing.T) {
	const voters = 21
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open)
		heavy := func(serial uint32) []byte {
			return must(p.Make(organising.New(r.Client).Issue(r.Treasury, p.ID, serial, 60), []voting.Answer{{1}})).Data
		}
		r.cast(1, heavy(90)).receipt()
		if err := organising.New(r.Client).Revoke(r.Context(), r.Treasury, p.ID, 92); err != nil {
			r.t.Fatal(err)
		}
		bad := map[*call]api.Reason{r.cast(0, heavy(91)): api.Reason_REASON_OVER_WEIGHT, r.cast(0, p.ballot(92)): api.Reason_REASON_REVOKED}
		var good []*call
		for serial := range uint32(voters) {
			forged := p.ballot(serial)
			forged[len(forged)-40] ^= 1
			bad[r.cast(0, forged)] = api.Reason_REASON_BAD_SIGNATURE
			good = append(good, r.cast(0, p.ballot(serial)))
		}
		began := time.Now()
		for _, c := range good {
			c.receipt()
		}
		if time.Since(began) > time.Second/2 {
			r.t.Errorf("the receipts took %v", time.Since(began))
		}
		for c, reason := range bad {
			c.refused(reason)
		}
		p.sealedWithOneTooHeavy(1+voters, 0, prompt)
		if kept := r.metric(0, "line_ballots"); kept > 0 {
			r.t.Errorf("%v ballots that were answered are still in hand", kept)
		}
	})
}

// Every other voter casts a different ballot at each gateway at once, and a keeper is down.
func TestClashesCostNobodyElse(t *testing.T) {
	const voters = 40
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open)
		r.Replicas[2].Kill()
		var calls [voters][]*call
		for serial := range calls {
			for gateway := range 2 - serial%2 {
				calls[serial] = append(calls[serial], r.cast(gateway, p.ballot(uint32(serial))))
			}
		}
		for _, own := range calls {
			if own[0].end().err != nil {
				slices.Reverse(own)
			}
			own[0].receipt()
			for _, c := range own[1:] {
				c.refused(api.Reason_REASON_ALREADY_VOTED)
			}
		}
		p.sealedCleanly(voters, 0, time.Second)
	})
}

// They are more than the ledger is asked about at once.
func TestLateVotersHoldUpNoTimelyOne(t *testing.T) {
	const late = 300
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open, func(s *api.JobSpec) { s.MaxVoters, s.MaxWeight = 1+late, 1+late })
		timely := p.ballot(late)
		p.at(-prompt)
		ticket := r.stub(0, timely).room()
		p.at(time.Second)
		for serial := range uint32(late) {
			defer r.stub(1, p.ballot(serial)).refused(api.Reason_REASON_TOO_LATE)
		}
		r.cast(1, timely, ticket).receipt()
		p.sealedCleanly(1, time.Second, 2*time.Second)
	})
}

// A stranger names a poll before it exists. The replicas' true answers are still on their way when its first voter comes.
func TestABallotIsNotRefusedOnAnAnswerFromBeforeItCame(t *testing.T) {
	run(t, bubble.Config{Stopped: true}, func(r *rig) {
		var slow atomic.Bool
		delivered := make(chan struct{})
		for replica := range r.Replicas {
			r.mask(replica, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path != apiconnect.LedgerServiceGetJobProcedure || !slow.Load() {
					honest.ServeHTTP(w, request)
					return
				}
				answer := httptest.NewRecorder()
				honest.ServeHTTP(answer, request)
				<-delivered
				maps.Copy(w.Header(), answer.Header())
				w.WriteHeader(answer.Code)
				answer.Body.WriteTo(w)
			})
		}
		r.Start()
		premature := r.poll(time.Hour).ballot(0)
		premature[0]++
		time.Sleep(time.Second)
		slow.Store(true)
		r.stub(0, premature)
		time.Sleep(2 * time.Second)
		slow.Store(false)
		voter := r.cast(0, r.poll(open).ballot(0))
		time.Sleep(prompt)
		close(delivered)
		voter.receipt()
	})
}
