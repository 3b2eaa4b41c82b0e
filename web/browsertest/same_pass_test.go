package browsertest

import (
	"fmt"
	"strings"
	"testing"

	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAMemberHasTheSameNumberFromEveryProgram(t *testing.T) {
	n, ctx := startNetwork(t, "toy", 3, 2), t.Context()
	var members roll.Roll
	for place := range 10 {
		members = append(members, roll.Voter{Name: fmt.Sprint("Member ", place), Weight: 1})
	}
	n.organise(t, n.gateway, false, "await organiser.createPoll(plan);")
	first, err := n.client.Job(ctx, 1)
	must(t, err)
	spec := first.Spec()
	_, err = organising.New(n.client).RequestAsRegistrar(ctx, n.Treasury, spec, nil)
	must(t, err)
	spec.Registrar = keyfile.Public(n.Treasury)
	for _, listed := range []roll.Roll{members, nil} {
		nonce := records.NewNonce()
		spec.ListDigest = rollchange.FirstListDigest(n.Treasury, n.Treasury, nonce, listed)
		request, err := organising.New(n.client).SignRequestWith(ctx, n.Treasury, spec, nonce)
		must(t, err)
		_, err = n.client.Settle(ctx, request)
		must(t, err)
	}
	network, err := library.Connect(n.GenesisPath, n.GatewayURLs()...)
	must(t, err)

	for i, maker := range []string{"the module", "Go", "the command", "another program"} {
		poll := uint64(i + 1)
		config := organiser.RegisterConfig{Client: n.client, Key: n.Treasury, Dir: t.TempDir()}
		config.Job, err = n.client.Job(ctx, poll)
		must(t, err)
		config.Nonce, err = organising.New(n.client).RequestNonce(ctx, poll)
		must(t, err)
		register, err := organiser.OpenRegister(ctx, config)
		must(t, err)
		defer register.Close()
		issuing, err := register.Start(ctx, members, false)
		must(t, err)
		voters, err := register.Passes(issuing)
		must(t, err)
		inGo, err := network.Roll(ctx, n.Treasury, poll)
		must(t, err)
		inModule := strings.Fields(n.organise(t, n.gateway, false, fmt.Sprintf(
			"const poll = await organiser.poll(%d); for (let place = 0; place < 10; place++) console.log(poll.issue(poll.numberOf(place)).pass);", poll)))
		for place := range members {
			link, _, err := inGo.Link(inGo.NumberOf(uint32(place)), library.Voter{})
			must(t, err)
			pass, err := client.ParsePass(inModule[place]) // whose own key is new each time
			must(t, err)
			if want := register.Pass(voters[place]); pass.Serial != want.Serial || !strings.HasSuffix(link, want.Text()) {
				t.Errorf("in a poll of %s, member %d has different numbers", maker, place)
			}
		}
	}
}
