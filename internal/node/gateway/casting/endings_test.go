package casting_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// castInALongOutage casts a timely ballot while the poll's boxes are out, as they are until the seal.
func (p *poll) castInALongOutage() (sealed *api.Sealed, err error) {
	r := p.r
	r.cast(0, p.ballot(0)).receipt()
	for _, box := range r.Boxes {
		box.Kill()
	}
	_, err = voting.New(r.Client).Cast(r.Context(), p.ballot(1))
	return r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed, err
}

func TestAPollThatIsCutShortSaysSo(t *testing.T) {
	run(t, bubble.Config{Shards: 1}, func(r *rig) {
		sealed, err := r.poll(open).castInALongOutage()
		if api.ReasonOf(err) != api.Reason_REASON_NOT_COUNTED || !sealed.CutShort || sealed.Troubles == nil {
			r.t.Errorf("the voter got %v, and the seal is %v", err, sealed)
		}
	})
}

// The voter leaves with the ballot at one gateway, which then dies.
func TestASealNamesAGatewayThatDiedWithABallot(t *testing.T) {
	for name, fail := range map[string]func(*bubble.Node){"it stays down": func(*bubble.Node) {}, "it is restarted at once": (*bubble.Node).Start} {
		t.Run(name, func(t *testing.T) {
			run(t, bubble.Config{}, func(r *rig) {
				p := r.poll(open)
				r.cast(1, p.ballot(0)).receipt()
				p.at(-time.Second)
				<-r.cast(0, p.ballot(1)).held
				r.Gateways[0].Kill()
				fail(r.Gateways[0])
				if troubles := p.sealed(1, 0, intake.W+prompt); len(troubles) != 1 || !troubles[0].Absent {
					r.t.Errorf("the seal warns of %v", troubles)
				}
			})
		})
	}
}

func TestACountedBallotIsRefusedOnceItsPollIsOld(t *testing.T) {
	brief := func(g *genesis.Genesis) { g.RetentionMs = 2000 }
	run(t, bubble.Config{Gateways: 1, Genesis: brief}, func(r *rig) {
		p := r.poll(open)
		data := p.ballot(0)
		r.cast(0, data).receipt()
		p.Result()
		time.Sleep(5 * time.Second)
		r.poll(time.Hour) // a quiet ledger prunes nothing
		r.Gateways[0].Restart()
		r.Gateways[0].AwaitReady()
		if _, err := voting.New(r.Client).Cast(r.Context(), data); err != nil {
			r.t.Errorf("the ledger has its receipt, and sending it again gives %v", err)
		}
	})
}

// The new gateway has no address for members. It serves a poll that was open before it, and that poll's audit.
func TestReplacingEveryGateway(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		p := r.poll(intake.Lead + 2*intake.V)
		r.cast(0, p.ballot(0)).receipt()
		next, listed := r.ownGateway()
		next.Start()
		next.AwaitReady()
		settings := r.Genesis.Settings
		settings.Gateways = []genesis.Gateway{{Key: listed[0].Key, URL: listed[0].Url}}
		r.amend(1, settings)
		time.Sleep(time.Second)
		r.cast(0, p.ballot(1)).refused(api.Reason_REASON_UNAVAILABLE)
		r.Gateways[0].Kill()

		r.Client = must(client.New(client.Config{Genesis: r.Genesis, Gateways: []string{listed[0].Url}, HTTPClient: r.http}))
		defer r.Client.Close()
		must(voting.New(r.Client).Cast(r.Context(), p.ballot(1)))
		p.sealedCleanly(2, 0, prompt)
		r.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
		if report, err := audit.Live(r.Context(), r.Client, p.ID, audit.Options{Depth: audit.Full}); err != nil || report.Verdict != audit.OK {
			r.t.Errorf("the audit gave %+v, %v", report, err)
		}
		if report := must(audit.Log(r.Context(), r.Client, nil)); len(report.Findings) > 0 {
			r.t.Errorf("the audit of the log found %v", report.Findings)
		}
	})
}
