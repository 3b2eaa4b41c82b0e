package casting_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// lateBallot returns one that no gateway saw before its poll was sealed.
func (r *rig) lateBallot() []byte {
	p := r.poll(open)
	r.cast(0, p.ballot(0)).receipt()
	late := p.ballot(1)
	p.sealedCleanly(1, 0, prompt)
	time.Sleep(time.Second)
	return late
}

func TestALateVoterCostsTheLedgerOneCall(t *testing.T) {
	run(t, bubble.Config{Stopped: true}, func(r *rig) {
		calls := r.slowToAnswer(apiconnect.LedgerServiceGetFatesProcedure, func() {})
		r.Start()
		late := r.lateBallot()
		calls.Store(0)
		r.stub(0, late).refused(api.Reason_REASON_TOO_LATE)
		if time.Sleep(time.Second); calls.Load() != 1 {
			r.t.Errorf("%d replicas were asked", calls.Load())
		}
	})
}

// The first answer takes longer than a voter's review, so the question is put again meanwhile.
func TestTheLedgerIsNotAskedAboutALateVoterWhoHasLeft(t *testing.T) {
	run(t, bubble.Config{Stopped: true}, func(r *rig) {
		calls := r.slowToAnswer(apiconnect.LedgerServiceGetFatesProcedure, func() { time.Sleep(1500 * time.Millisecond) })
		r.Start()
		late := r.lateBallot()
		r.stub(0, late).refused(api.Reason_REASON_TOO_LATE)
		calls.Store(0)
		if time.Sleep(3 * time.Second); calls.Load() != 0 {
			r.t.Errorf("%d calls came after the voter had their answer", calls.Load())
		}
	})
}

// The liar answers for voter 2, whose page of the seal's turns is the same.
func TestOneReplicaCannotHideARevocationFromATimelyVoter(t *testing.T) {
	run(t, bubble.Config{Stopped: true}, func(r *rig) {
		for replica := range r.Replicas {
			r.mask(replica, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path == apiconnect.LedgerServiceGetFatesProcedure && replica == 0 {
					other := must(proto.Marshal(&api.GetFatesRequest{Job: 1, Serials: []uint32{2}}))
					request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(other)), int64(len(other))
				}
				honest.ServeHTTP(w, request)
			})
		}
		r.Start()
		p := r.poll(open)
		r.cast(0, p.ballot(0)).receipt()
		data := p.ballot(1)
		ticket := r.stub(0, data).room()
		must(0, organising.New(r.Client).Revoke(r.Context(), r.Treasury, p.ID, 1))
		p.sealed(1, 0, intake.V)
		for range r.Replicas { // each is asked first in its turn
			time.Sleep(time.Second)
			r.cast(0, data, ticket).refused(api.Reason_REASON_REVOKED)
		}
	})
}
