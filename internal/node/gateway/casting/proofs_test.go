package casting_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// falseBallot has a sound pass and signature, and another voter's proof.
func (p *poll) falseBallot(serial uint32) []byte {
	checker := p.checker()
	parts := must(ballot.Split(checker.Job.Params(), p.ballot(serial+1)))
	return checker.Seal(p.pass(serial), parts.Ciphertext, parts.Proof)
}

// runWithStores gives each store to a test's function, which reports whether it may go on to its box.
func runWithStores(t *testing.T, passes func(ballots [][]byte) bool, test func(*rig)) {
	run(t, bubble.Config{Gateways: 1, Stopped: true}, func(r *rig) {
		for keeper := range r.Replicas {
			r.mask(keeper, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path == apiconnect.BoxServiceStoreProcedure {
					body, _ := io.ReadAll(request.Body)
					store := new(api.StoreRequest)
					if proto.Unmarshal(body, store); !passes(store.Ballots) {
						w.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					request.Body = io.NopCloser(bytes.NewReader(body))
				}
				honest.ServeHTTP(w, request)
			})
		}
		r.Start()
		test(r)
	})
}

func TestFewFalseProofsReachTheBoxesAndTheyCostTheRestOneStore(t *testing.T) {
	var sought atomic.Pointer[[]byte]
	var company atomic.Int64
	runWithStores(t, func(ballots [][]byte) bool {
		if slices.ContainsFunc(ballots, func(b []byte) bool { return bytes.Equal(b, *sought.Load()) }) {
			company.Store(int64(len(ballots)))
		}
		return true
	}, func(r *rig) {
		p, other, third := r.poll(3*intake.V), r.poll(3*intake.V), r.poll(3*intake.V)
		for i, c := range []struct {
			in      *poll
			after   time.Duration
			reaches bool
		}{{p, 0, true}, {p, intake.V, false}, {other, time.Second, false}, {third, intake.V, true}} {
			time.Sleep(c.after)
			serial := uint32(3 * i)
			sought.Store(new(c.in.falseBallot(serial)))
			company.Store(0)
			first := r.cast(0, p.ballot(serial+1))
			time.Sleep(time.Millisecond) // the next two wait for the next store
			bad, good, began := r.cast(0, *sought.Load()), r.cast(0, p.ballot(serial+2)), time.Now()
			first.receipt()
			bad.refused(api.Reason_REASON_BAD_PROOF)
			if good.receipt(); time.Since(began) > time.Second/2 || (company.Load() == 2) != c.reaches {
				r.t.Errorf("false ballot %d was in a store of %d, and its neighbour's receipt took %v", i, company.Load(), time.Since(began))
			}
		}
		p.sealedCleanly(8, 0, prompt)
	})
}

func TestAFalseProofIsRefusedThoughNoBoxAnswers(t *testing.T) {
	var out atomic.Bool
	runWithStores(t, func([][]byte) bool { return !out.Load() }, func(r *rig) {
		p := r.poll(3 * intake.W)
		r.cast(0, p.ballot(0)).receipt()
		out.Store(true)
		r.cast(0, p.falseBallot(1)).refused(api.Reason_REASON_BAD_PROOF)
		out.Store(false)
		p.sealedCleanly(1, 0, prompt)
	})
}
