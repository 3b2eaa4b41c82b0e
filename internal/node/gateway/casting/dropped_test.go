package casting_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func withAnHourToDecrypt(spec *api.JobSpec) { spec.DecryptWindowMs = time.Hour.Milliseconds() }

func TestARestartedGatewayHonoursOneThatCameAndWentDuringThePoll(t *testing.T) {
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
		r.Gateways[0].Restart()
		r.Gateways[0].AwaitReady()
		r.cast(0, data, ticket).receipt()
	})
}

func TestBugAGatewayThatHasNotHeardOfItsDropLosesVotersWithNoWarning(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(intake.Lead+30*time.Second, withAnHourToDecrypt)
		r.cast(0, p.ballot(0)).receipt()
		r.Gateways[0].Host.Shun(r.replicaHosts()...)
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
