package casting_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// usurp starts the network with a follower that tells the first gateway that it leads, and gives its beats to answer.
func (r *rig) usurp(answer http.HandlerFunc) {
	for _, replica := range r.Replicas {
		replica.Start()
	}
	r.Replicas[0].AwaitReady()
	liar := must(r.Ledger.Status(r.Context())).Leader % 3
	r.mask(int(liar), func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
		switch request.URL.Path {
		case apiconnect.IntakeServiceSubmitBeatProcedure:
			answer(w, request)
		case apiconnect.LedgerServiceGetStatusProcedure:
			truth, status := httptest.NewRecorder(), new(api.GetStatusResponse)
			honest.ServeHTTP(truth, request)
			proto.Unmarshal(truth.Body.Bytes(), status)
			status.Leader = liar + 1
			say(w, status)
		default:
			honest.ServeHTTP(w, request)
		}
	})
	r.Start()
	// The gateway asks whoever was last said to lead, so one short fault is the liar's chance.
	for number, replica := range r.Replicas {
		if number != int(liar) {
			replica.Restart()
		}
	}
	r.Start()
}

func TestAFalseLeaderCannotEndAGatewaysRun(t *testing.T) {
	for name, answer := range map[string]http.HandlerFunc{
		"by refusing beats": func(w http.ResponseWriter, r *http.Request) {
			rpc.Refuse(w, r, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "no"))
		},
		"by dropping them": func(w http.ResponseWriter, _ *http.Request) { say(w, new(api.SubmitBeatResponse)) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, bubble.Config{Gateways: 1, Stopped: true}, func(r *rig) {
				r.usurp(answer)
				p := r.poll(2 * open)
				r.cast(0, p.ballot(1)).receipt()
				// Each close is news, so no beat is without any.
				for before := time.Duration(0); before < 2*intake.W; before += 200 * time.Millisecond {
					must(organising.New(r.Client).Request(r.Context(), r.Treasury, r.Spec(time.Until(p.Closes)-before)))
				}
				p.sealedCleanly(1, 0, intake.W)
			})
		})
	}
}

// Boxes delete by the times of leaves, and ballots that are not taken make none.
func TestBallotsThatAreNeverTakenStopNoOtherPoll(t *testing.T) {
	small := func(_ *bubble.Node, c *box.Config) { c.Tunables = box.Defaults(); c.Tunables.Quota = 1 }
	run(t, bubble.Config{Gateways: 1, Box: small}, func(r *rig) {
		hostile, p := r.poll(time.Hour), r.poll(time.Minute)
		for serial := range uint32(3) {
			r.cast(0, hostile.ballot(1000+serial)).end() // beyond the roll
		}
		time.Sleep(2 * intake.HeldLife)
		r.cast(0, p.ballot(1)).receipt()
	})
}

func TestBallotsThatBoxesRefuseKeepNoOtherPollWaiting(t *testing.T) {
	small := func(_ *bubble.Node, c *box.Config) { c.Tunables = box.Defaults(); c.Tunables.Quota = 1 }
	run(t, bubble.Config{Gateways: 1, Box: small}, func(r *rig) {
		hostile, p := r.poll(time.Hour), r.poll(time.Minute)
		for serial := range uint32(3) {
			r.cast(0, hostile.ballot(1000+serial)).end() // beyond the roll, so these fill the quota
		}
		for serial := range uint32(300) {
			r.cast(0, hostile.ballot(2000+serial))
			time.Sleep(2 * time.Millisecond)
		}
		began := time.Now()
		if r.cast(0, p.ballot(1)).receipt(); time.Since(began) > time.Second {
			r.t.Errorf("another poll's receipt took %v", time.Since(began))
		}
	})
}

func TestStubsOfSomePollsShutNoOtherOut(t *testing.T) {
	const places = 12
	run(t, bubble.Config{Gateways: 1, Gateway: func(_ *bubble.Node, c *gateway.Config) { c.Tunables.Voters = places }}, func(r *rig) {
		p, hostile := r.poll(2*open), []*poll{r.poll(2 * open), r.poll(time.Hour), r.poll(time.Hour), r.poll(time.Hour)}
		for _, h := range hostile {
			for serial := range uint32(places) {
				r.stub(0, h.ballot(serial)).end()
			}
		}
		p.at(-time.Second)
		r.cast(0, p.ballot(1)).receipt()
		p.sealedCleanly(1, 0, prompt)
		if troubles := hostile[0].sealed(0, 0, prompt); len(troubles) != 1 || troubles[0].GivenUp != places {
			r.t.Errorf("%d voters had tickets and vanished, and the seal warns of %v", places, troubles)
		}
	})
}
