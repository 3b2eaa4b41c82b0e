package casting_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func withAnHourToDecrypt(spec *api.JobSpec) { spec.DecryptWindowMs = time.Hour.Milliseconds() }

func TestARestartedGatewayHonoursOneThatCameAndWentDuringThePoll(t *testing.T) {
	honourAfterRestart(t, func(*rig) {}, 0)
}

func TestNoOneReplicaHidesADropFromARestartedGateway(t *testing.T) {
	honourAfterRestart(t, func(r *rig) {
		r.mask(0, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path != apiconnect.LedgerServiceGetSettingsProcedure {
				honest.ServeHTTP(w, request)
				return
			}
			truth, response := httptest.NewRecorder(), new(api.GetSettingsResponse)
			request.Header.Del("Accept-Encoding")
			honest.ServeHTTP(truth, request)
			proto.Unmarshal(truth.Body.Bytes(), response)
			response.Dropped = nil
			say(w, response)
		})
		r.mask(1, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == apiconnect.LedgerServiceGetSettingsProcedure {
				time.Sleep(2 * time.Second) // so that the liar is one of the first two
			}
			honest.ServeHTTP(w, request)
		})
	}, 3*time.Second)
}

func honourAfterRestart(t *testing.T, before func(*rig), wait time.Duration) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		p := r.poll(open, withAnHourToDecrypt)
		spare, settings := r.startSpare()
		settings.Gateways = slices.Concat(r.Genesis.Gateways, settings.Gateways)
		r.amend(1, settings)
		data := p.ballot(0)
		p.at(-time.Second)
		ticket := r.post("http://"+ownAddress, rpc.StubPath, stubOf(data)).room()
		spare.Kill()
		p.at(time.Second)
		r.amend(2, r.Genesis.Settings)
		before(r)
		r.Gateways[0].Restart()
		r.Gateways[0].AwaitReady()
		time.Sleep(wait)
		r.cast(0, data, ticket).receipt()
	})
}

// Its voter knows of no other gateway. Its successor either sees the drop, or starts after it.
func TestAGatewayThatIsDroppedWhileCutOffIsToldByAnother(t *testing.T) {
	for _, startsLater := range []bool{false, true} {
		t.Run(fmt.Sprint("later=", startsLater), func(t *testing.T) {
			run(t, bubble.Config{Gateways: 1}, func(r *rig) {
				p, voter := r.poll(intake.Lead+30*time.Second, withAnHourToDecrypt), r.NewClient()
				must(voting.New(voter).Open(r.Context(), p.ID))
				spare, settings := r.startSpare()
				if startsLater {
					spare.Kill()
				}
				amend, write := &api.Write{Action: &api.Write_Amend{Amend: r.sign(1, settings)}}, new(api.SignedWrite)
				must(0, proto.Unmarshal(must(r.Client.Sign(r.Context(), r.Treasury, amend)), write))
				r.Gateways[0].Host.Shun(r.replicaHosts()...)
				must(r.Ledger.Submit(r.Context(), &api.SubmitRequest{Write: write}))
				spare.Start()
				p.at(-10 * time.Second)
				r.stub(0, p.ballot(1)).refused(api.Reason_REASON_UNAVAILABLE)
				must(voting.New(voter).Cast(r.Context(), p.ballot(0)))
				must(voting.New(r.NewClient()).Cast(r.Context(), p.ballot(1)))
				p.at(time.Second)
				if sealed := must(r.Ledger.GetJob(r.Context(), &api.GetJobRequest{Id: p.ID})).Job.Sealed; sealed.GetTurnout().GetBallots() != 2 || sealed.Troubles != nil {
					r.t.Errorf("the seal is %v; want two voters, and no warning", sealed)
				}
			})
		})
	}
}

// Only voters can reach it.
func TestBugAGatewayThatHasNotHeardOfItsDropLosesVotersWithNoWarning(t *testing.T) {
	if bugtest.Open(t, `a voter with a ticket is lost, and the seal does not warn`) {
		return
	}
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(intake.Lead+30*time.Second, withAnHourToDecrypt)
		r.cast(0, p.ballot(0)).receipt()
		r.Gateways[0].Host.Shun(append(r.replicaHosts(), r.Gateways[1].Host)...)
		settings := r.Genesis.Settings
		settings.Gateways = settings.Gateways[1:]
		r.amend(1, settings)
		p.at(-time.Second)
		voter := r.stub(0, p.ballot(1))
		<-voter.held
		p.at(0)
		if sealed := r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed; voter.ticket != "" && sealed.Turnout.Ballots < 2 && sealed.Troubles == nil {
			r.t.Error("a voter with a ticket is lost, and the seal does not warn")
		}
	})
}
