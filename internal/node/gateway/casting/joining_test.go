package casting_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAnAddedGatewayListsThePollsThatWereOpen(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		roll := must(organising.New(r.Client).MakeRoll(r.Context(), r.Treasury, &api.MakeRoll{Registrar: keyfile.Public(r.Treasury), Size: 10}))
		poll := r.Open(must(organising.New(r.Client).RequestOnRoll(r.Context(), r.Treasury, r.Treasury, must(organising.New(r.Client).GetRoll(r.Context(), roll)), r.Spec(time.Hour))))
		next, listed := r.ownGateway()
		next.Start()
		next.AwaitReady()
		time.Sleep(time.Second)
		settings := r.Genesis.Settings
		settings.Gateways = []genesis.Gateway{{Key: listed[0].Key, URL: listed[0].Url}}
		r.amend(1, settings)
		time.Sleep(time.Second)
		r.Gateways[0].Kill()

		voter := must(client.New(client.Config{Genesis: r.Genesis, Gateways: []string{listed[0].Url}, HTTPClient: r.http}))
		defer voter.Close()
		if open := must(voting.New(voter).UnsealedOf(r.Context(), roll)); len(open) != 1 || open[0].Id != poll.Job.Id {
			r.t.Errorf("it lists %d polls", len(open))
		}
	})
}
